package wait

// Signal wakes the receiver of wake, a channel of capacity 1, without blocking.
func Signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
