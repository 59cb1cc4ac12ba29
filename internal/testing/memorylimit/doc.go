// Package memorylimit tests that no workload takes a gateway's resident size above --memory-limit, or keeps it
// from serving pages (P4).
package memorylimit
