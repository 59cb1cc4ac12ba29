package transport

// GetUnsentBytes returns the size of the frames that no write has taken yet.
func (c *Conn) GetUnsentBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending.Len()
}

// GetBufferedBytes is GetUnsentBytes plus the size of a write that waits for the peer.
func (c *Conn) GetBufferedBytes() int { return c.GetUnsentBytes() + int(c.blockedBytes.Load()) }

// GetBufferedBytes is Conn.GetBufferedBytes for the current connection.
func (p *Peer) GetBufferedBytes() int {
	conn, err := p.GetConn()
	if err != nil {
		return 0
	}
	return conn.GetBufferedBytes()
}
