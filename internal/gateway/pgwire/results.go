package pgwire

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

// This file and copy.go implement session.Client, which documents the methods.

func (c *connection) BeginRows(columns []planner.ResultColumn, formats []types.Format, environment *types.Environment) {
	if c.isSimpleQuery {
		c.output.writeRowDescription(columns, formats)
	}
	c.encoders, c.environment, c.outputLimitBytes = c.encoders[:0], environment, c.session.GetOutputLimitBytes()
	for i := range columns {
		c.encoders = append(c.encoders, types.GetOutputFunc(columns[i].Type, session.GetFormat(formats, i)))
	}
}

func (c *connection) SendRow(row []types.Datum) (isFull bool) {
	c.output.writeDataRow(row, c.encoders, c.environment)
	return len(c.output.buffer) >= c.outputLimitBytes
}

func (c *connection) Flush() error { return c.output.flush() }

func (c *connection) SendCompletion(command string, rowCount int64) error {
	if command == "" {
		c.output.writeMessage(messageEmptyQuery)
	} else {
		c.output.writeCommandComplete(command, rowCount)
	}
	return c.output.flushIfFull()
}

func (c *connection) SendSuspension() { c.output.writeMessage(messagePortalSuspended) }

func (c *connection) SendNotice(severity string, notice *sqlerror.Error) {
	c.output.writeEncoded((*pgproto3.NoticeResponse)(newErrorResponse(severity, notice)))
}

func (c *connection) SendSetting(name, value string) {
	c.output.writeEncoded(&pgproto3.ParameterStatus{Name: name, Value: value})
}

func (c *connection) BeginWait() { c.isOutputParked = c.output.park() }

func (c *connection) EndWait() {
	if c.isOutputParked {
		c.output.unpark()
	}
}

func (c *connection) SetInterrupted(isInterrupted bool) {
	if isInterrupted {
		c.socket.setDeadline(expiredDeadline)
	} else {
		c.socket.setDeadline(time.Time{})
	}
}

func (c *connection) Disconnect() { c.socket.shutDown() }
