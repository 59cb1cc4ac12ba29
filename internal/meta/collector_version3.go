package meta

// getMinWatermarkAtVersion3 bounds the commit records that a pin retains without a record watermark, at about 100 bytes each.
func getMinWatermarkAtVersion3(latestTimestamp uint64) uint64 {
	const maxPinnedTimestamps = 10_000_000
	return latestTimestamp - min(latestTimestamp, maxPinnedTimestamps)
}
