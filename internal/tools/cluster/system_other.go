//go:build !linux

package cluster

import "syscall"

// Only Linux has a parent-death signal.
func setParentDeathSignal(*syscall.SysProcAttr, syscall.Signal) {}
