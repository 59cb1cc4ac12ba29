package expr

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/jsonvalue"
)

const (
	// maxValueBytes limits a value that a function builds, and maxHeldBytes all that a statement has at once.
	maxValueBytes = 16 << 20
	maxHeldBytes  = 8 * maxValueBytes
	// MinCountedBytes is the size from which a computed value is counted.
	MinCountedBytes = 4 << 10
	// maxPlanningBytes limits the values that are computed while a statement is planned.
	maxPlanningBytes = 1 << 20
)

// Memory pays for the memory of one purpose within a statement.
type Memory interface {
	// ReserveTotal ensures that totalBytes are reserved until the statement ends.
	ReserveTotal(totalBytes int) error
}

// rowLimiter is a Memory that also limits each single row or value.
type rowLimiter interface {
	CheckRowSize(byteCount int) error
}

// CheckRowSize returns SQLSTATE 53200 if a row or a value of byteCount cannot fit the statement's budget.
func (c *Context) CheckRowSize(byteCount int) error {
	if byteCount < MinCountedBytes {
		return nil
	}
	if limiter, hasLimit := c.Memory.(rowLimiter); hasLimit {
		return limiter.CheckRowSize(byteCount)
	}
	return nil
}

// fixedMemory is a limit in bytes.
type fixedMemory int64

func (m fixedMemory) ReserveTotal(totalBytes int) error {
	return checkSize(int64(totalBytes), int64(m))
}

// NewPlanningContext returns a context without parameters or session. It leaves large values to the execution, which pays for them.
func NewPlanningContext() *Context {
	return &Context{Memory: fixedMemory(maxPlanningBytes), Interrupter: planningInterrupter{}}
}

// NewIndexContext returns the context of an index's expressions. Its limit is the same everywhere, so that
// an expression that succeeded when a row was written does so again when the row is deleted.
func NewIndexContext() *Context {
	return &Context{Memory: fixedMemory(maxValueBytes), isForIndex: true}
}

func checkSize(byteCount, limitBytes int64) error {
	if byteCount > limitBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "computed values of %d bytes exceed the limit of %d bytes", byteCount, limitBytes)
	}
	return nil
}

// Reserve precedes a temporary allocation, which adds to the values that are held.
func (c *Context) Reserve(byteCount int) error {
	totalBytes := c.heldBytes + byteCount
	if err := checkSize(int64(totalBytes), maxHeldBytes); err != nil || totalBytes < MinCountedBytes || c.Memory == nil {
		return err
	}
	return c.Memory.ReserveTotal(totalBytes)
}

// Hold counts byteCount more bytes, or fewer if it is negative, as held until the next StopCaching.
func (c *Context) Hold(byteCount int) { c.heldBytes += byteCount }

// Retain reserves and holds memory that a generator keeps between its rows. A negative byteCount gives some up.
func (c *Context) Retain(byteCount int) error {
	c.Hold(byteCount)
	c.retainedBytes += byteCount
	return c.Reserve(0)
}

// TakeRetainedBytes returns what Retain has held since the last call. The caller releases it with Hold.
func (c *Context) TakeRetainedBytes() (byteCount int) {
	byteCount, c.retainedBytes = c.retainedBytes, 0
	return byteCount
}

// reserveWorkspace is Reserve for memory that does not count against the limit of NewIndexContext, under which stored
// entries were computed.
func (c *Context) reserveWorkspace(byteCount int) error {
	if c.HasStoredEntry {
		return nil
	}
	if c.isForIndex {
		return checkSize(int64(byteCount), maxHeldBytes)
	}
	return c.Reserve(byteCount)
}

// evalBeside is evalHolding for values that count as in reserveWorkspace.
func (c *Context) evalBeside(heldBytes int, operand Expr, row []types.Datum) (types.Datum, error) {
	if heldBytes < MinCountedBytes || c.isForIndex {
		return operand.Eval(c, row)
	}
	return c.evalHolding(heldBytes, operand, row)
}

// reserveOutput precedes appending the text or JSON form of value to a buffer of usedBytes.
func (c *Context) reserveOutput(usedBytes int, t types.Type, value types.Datum) error {
	if !t.HasLongOutput() {
		return nil
	}
	outputBytes := types.EstimateOutputBytes(t, value)
	// Growing the buffer needs the old and the new one at once.
	return cmp.Or(c.reserveWorkspace(2*(usedBytes+outputBytes)), c.countWork(outputBytes))
}

// reserveJSON is reserveOutput for JSON, in which a control character takes up to 6 bytes.
func (c *Context) reserveJSON(usedBytes int, t types.Type, value types.Datum) error {
	if len(value.Bytes()) >= MinCountedBytes && t.Element().IsText() {
		for _, character := range value.Bytes() {
			if character < ' ' && character != '\n' {
				usedBytes += len(`\u0000`) - 1
			}
		}
		if err := c.reserveWorkspace(2 * (usedBytes + len(value.Bytes()))); err != nil {
			return err
		}
	}
	return c.reserveOutput(usedBytes, t, value)
}

// reserveNormalization precedes the building of one jsonb value from texts.
func (c *Context) reserveNormalization(texts ...types.Datum) error {
	byteCount := 0
	for _, text := range texts {
		if len(text.Bytes()) >= MinCountedBytes {
			byteCount += len(text.Bytes()) + jsonvalue.EstimateNormalizationBytes(text.Bytes())
		}
	}
	return c.reserveWorkspace(byteCount)
}

// reserveValue precedes or accompanies the building of a value.
func (c *Context) reserveValue(byteCount int64) error {
	if err := cmp.Or(checkSize(byteCount, maxValueBytes), c.CheckRowSize(int(byteCount))); err != nil {
		return err
	}
	return c.Reserve(int(byteCount))
}

// evalHolding evaluates operand while the caller holds other values of heldBytes.
func (c *Context) evalHolding(heldBytes int, operand Expr, row []types.Datum) (types.Datum, error) {
	c.Hold(heldBytes)
	defer c.Hold(-heldBytes)
	return operand.Eval(c, row)
}

// listElements returns the elements of an array, which can take 16 times its size.
func (c *Context) listElements(array types.Datum) ([]types.Datum, error) {
	count := int(CountElements(array))
	if err := c.Reserve(2*count*types.DatumSize + len(array.Bytes())); err != nil {
		return nil, err
	}
	return types.AppendElements(make([]types.Datum, 0, count), array), nil
}
