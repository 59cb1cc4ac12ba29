package metapb

// RetiredCounterValue is the lowest value of a counter that a CatalogChange has retired. No other counter reaches it.
const RetiredCounterValue = 1 << 63
