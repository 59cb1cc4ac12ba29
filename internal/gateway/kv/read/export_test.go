package read

// ListAddresses returns the destination of each request.
func (b *Batch) ListAddresses() (addresses []string) {
	for _, sent := range b.requests {
		addresses = append(addresses, sent.store.ReadPeer.Address())
	}
	return addresses
}

func (r *Reader) CountActiveBatches() int { return len(r.activeBatches) }

func (r *Reader) GetCacheMissCount() int { return r.cacheMissCount }

func (b *Batch) IsSentInBackground() bool { return b.backgroundSend != nil }
