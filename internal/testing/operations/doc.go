// Package operations tests what an operator meets, on clusters of real processes: full disks, lost stores,
// wrong data directories and decommissioning. It consists of tests only.
package operations
