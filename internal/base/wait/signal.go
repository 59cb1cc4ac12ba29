package wait

import "sync"

// Signal wakes the receiver of wake, a channel of capacity 1, without blocking.
func Signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// Notifier wakes all goroutines that wait for an event. The zero value is ready for use.
type Notifier struct {
	mutex    sync.Mutex
	notified chan struct{}
}

// Subscribe returns a channel that the next Notify closes.
func (n *Notifier) Subscribe() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.notified == nil {
		n.notified = make(chan struct{})
	}
	return n.notified
}

// Notify wakes the subscribers.
func (n *Notifier) Notify() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.notified != nil {
		close(n.notified)
		n.notified = nil
	}
}
