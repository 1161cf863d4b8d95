// Package fileid tells a file from its copies, and one boot of a machine from all others.
package fileid
