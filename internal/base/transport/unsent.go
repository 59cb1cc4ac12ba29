package transport

// GetUnsentBytes returns the size of the frames that no write has taken yet.
func (c *Conn) GetUnsentBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending.Len()
}
