package wait

import "sync"

// Mutex is a lock whose holder may sleep or wait for a peer. A goroutine that waits for a sync.Mutex
// stops the clock of testing/synctest, on which such a holder depends.
type Mutex struct {
	once   sync.Once
	holder chan struct{}
}

// Lock waits until it holds m.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.holder = make(chan struct{}, 1) })
	m.holder <- struct{}{}
}

// Unlock releases m.
func (m *Mutex) Unlock() { <-m.holder }
