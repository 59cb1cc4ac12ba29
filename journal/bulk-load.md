# Bulk loading

A load defers compactions, because each compaction of a scattered index rewrites all of it.
