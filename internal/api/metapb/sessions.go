package metapb

const (
	// ProcessIDsPerGateway is the number of values of a process ID's low bits.
	ProcessIDsPerGateway = 1 << 20
	// processIDPrefixCount is the number of nonzero values of the other bits of a positive int32.
	processIDPrefixCount = 1<<31/ProcessIDsPerGateway - 1
)

// GetFirstProcessID returns the lowest process ID of a gateway's sessions. Two gateways have the same
// one only if a multiple of processIDPrefixCount gateway starts separates them.
func GetFirstProcessID(gatewayID uint64) int32 {
	return int32((gatewayID-1)%processIDPrefixCount+1) * ProcessIDsPerGateway
}

// IsFor reports whether the request concerns the sessions of a gateway.
func (r *SessionsRequest) IsFor(gatewayID uint64) bool {
	return r.Signal == nil || r.Signal.IsForAnyExporter() || r.Signal.ProcessId&^(ProcessIDsPerGateway-1) == GetFirstProcessID(gatewayID)
}

// IsForAnyExporter reports whether the signal asks about a snapshot name of cluster version 4, which has no process ID.
func (s *SessionSignal) IsForAnyExporter() bool { return s.ProcessId == 0 && s.ExportedTimestamp != 0 }
