// Package fuzz holds the fuzz targets that span packages: one for the decoders
// of all that is signed, sent or pasted. Run one for a while with
//
//	go test ./internal/lab/fuzz -run - -fuzz Decode -fuzztime 1m
package fuzz
