package changelog

// PostgreSQL's clients know a position in the log as an LSN. Each timestamp has 1<<lsnBits of them, which lasts for
// 44 years at 100,000 commits a second. MaxMessageCount precede the first, so that no message has a negative LSN.
const (
	lsnBits = 16
	// MaxMessageCount bounds the messages that describe one commit.
	MaxMessageCount = 1 << 40
)

// ConvertToLSN returns the position just after the commit at timestamp.
func ConvertToLSN(timestamp uint64) uint64 { return MaxMessageCount + timestamp<<lsnBits }

// ConvertToTimestamp returns the last commit that ends at or before lsn.
func ConvertToTimestamp(lsn uint64) uint64 {
	return (max(lsn, MaxMessageCount) - MaxMessageCount) >> lsnBits
}

// ConvertToTransactionID returns the 32-bit ID by which PostgreSQL's clients know the commit at timestamp. They reserve the first three.
func ConvertToTransactionID(timestamp uint64) uint32 { return uint32(3 + timestamp%(1<<32-3)) }
