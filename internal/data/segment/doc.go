// Package segment defines the immutable files that hold settled entries: sorted keys with one value
// each, stored by column in checksummed pages. It needs no schema, and returns exactly the bytes that
// it was given. docs/internals/formats.md specifies the format.
//
//	file    page, page, ..., footer
//	page    stream count, stream, stream, ..., padding, row count, key stream count, CRC-32C
//	stream  kind, flags, [presence bitmap], [run bitmap], [text encoding], [integer array], [text]
//	footer  salt, key bounds, text models, sections, page sizes, separators, padding, trailer
//
// A cell is one key column or value field (encoding.Cell). A stream holds a page's cells of one
// position and one kind, and a row is the concatenation of its cells in stream order. Every stream
// encoding allows random access, so one row decodes without the rest of its page.
//
// A page takes one 4 KiB unit, or several consecutive ones if its rows are large. The Index, which
// stays in memory, maps a key to its page, so a lookup is always one aligned read.
//
// Writer produces a file. Index and Page read one without performing I/O, for callers that schedule
// their own reads. Iterator combines them with blocking reads.
package segment
