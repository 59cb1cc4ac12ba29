package pushdown

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

// maxRowTime bounds ApplyToRow, which nothing can cancel.
const maxRowTime = 5 * time.Millisecond

var errSlowProgram = errors.New("the pushdown program exceeded its time limit for one row")

type rowEvaluator struct {
	Evaluator
	deadline monotonic.Instant
}

var rowEvaluators sync.Pool

func (e *rowEvaluator) CheckInterrupt() error {
	if monotonic.Now() > e.deadline {
		return errSlowProgram
	}
	return nil
}

// ApplyToRow runs program on one entry, outside a read request. It fails if that takes long. The result is value or a new slice.
func ApplyToRow(program, key, value []byte) (projected []byte, isMatch bool, err error) {
	if len(program) == 0 {
		return value, true, nil
	}
	e, isPooled := rowEvaluators.Get().(*rowEvaluator)
	if !isPooled {
		e = &rowEvaluator{}
		e.Interrupter = e
	}
	defer rowEvaluators.Put(e)
	defer e.Unload()
	e.deadline = monotonic.Now() + maxRowTime
	if err := e.Load(program); err != nil {
		return nil, false, err
	}
	projected, isMatch, err = e.Apply(key, value)
	return bytes.Clone(projected), isMatch, err
}
