//go:build linux

package mount_test
