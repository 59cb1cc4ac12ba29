package metapb

// RetiredCounterValue is added to a counter that a CatalogChange retires. No other counter reaches it.
const RetiredCounterValue = 1 << 63
