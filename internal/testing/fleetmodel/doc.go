// Package fleetmodel runs the gateways' real read path against a queueing model of 300 one-core stores, on the
// clock of testing/synctest.
//
// Every machine is one queue. A frame costs CPU time at both of its ends, machines differ in speed, and
// each stalls now and then. The costs are fitted to measurements of a real fleet (journal/decisions/read-cover.md).
// Write transactions appear only as load on the machines, and the gateway process itself takes no time.
//
// The tests use few gateways whose keys cost more. To run the full size and print its figures:
//
//	go test ./internal/testing/fleetmodel -run FullSize -v -fleet-seconds 10
package fleetmodel
