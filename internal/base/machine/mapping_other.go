//go:build !linux

package machine

func requestHugePages([]byte) {}
