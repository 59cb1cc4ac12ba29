// Package merger decides when a store moves versions from its delta into segment files.
//
// A merge rewrites the file of one extent, so it pays in proportion to its gain: the bytes that it takes out
// of the delta or deletes from the file, over the bytes that it rewrites. Each reason to merge has a least
// gain, and so a bounded write amplification:
//
//	the extent is being written                  1/2
//	scans step over many of its tombstones       1/20
//	the extent is idle                           1/20
//	the whole delta is over its budget           1/100
//
// A file of which the store's lists use under half is rewritten too. One merge runs at a time, the best first.
package merger
