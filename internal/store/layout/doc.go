// Package layout says where the entries of a group are: settled ones in segment files, and recent
// versions in Pebble, the delta.
//
// A List partitions all keys into extents. An extent has at most one file, so a key costs at most one
// device read, and a Summary of the delta above it, which lets most reads skip Pebble and tells the
// merger where work pays. The value of a key is its newest delta version at or below the reader's
// timestamp, and otherwise its entry in the file.
package layout
