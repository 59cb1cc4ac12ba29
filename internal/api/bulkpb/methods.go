// Package bulkpb defines the messages of bulk jobs: the items that meta keeps for them, and the calls to stores.
package bulkpb

import "ordex.invalid/ordex.git/internal/base/transport"

// Methods of a store. Each is safe to repeat.
const (
	MethodAppendRuns transport.Method = 170 // AppendRunsRequest; AppendRunsReply
	MethodCountRuns  transport.Method = 171 // CountRunsRequest; CountRunsReply
	MethodBuild      transport.Method = 172 // BuildRequest; BuildReply
	MethodSample     transport.Method = 173 // SampleRequest; SampleReply
	MethodDerive     transport.Method = 174 // DeriveRequest; Part
	MethodExport     transport.Method = 175 // ExportRequest; ExportReply
	MethodRestore    transport.Method = 176 // RestoreRequest; RestoreReply
	MethodReadRuns   transport.Method = 177 // a stream: ReadRunsRequest; bytes
)
