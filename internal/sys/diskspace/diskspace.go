// Package diskspace says how full a local disk is.
package diskspace
