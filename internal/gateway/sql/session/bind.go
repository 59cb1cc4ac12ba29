package session

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// Binding holds the fields of a Bind message. A nil parameter is NULL.
type Binding struct {
	PortalName, StatementName       []byte
	Parameters                      [][]byte
	ParameterFormats, ResultFormats []types.Format
}

// parameterInput is a parameter as the client sent it.
type parameterInput struct {
	data   []byte
	format types.Format
}

// Bind creates a portal. It keeps no reference to binding.
func (s *Session) Bind(binding *Binding) error {
	prepared, err := s.statements.find(binding.StatementName)
	if err != nil {
		return err
	}
	if err := s.statements.checkNotFailed(prepared); err != nil {
		return err
	}
	if prepared.utility.GetFetchStmt() != nil {
		// The name may denote another cursor than at Parse.
		prepared = new(*prepared)
		if prepared.columns, err = s.statements.describeUtility(prepared.utility); err != nil {
			return err
		}
	}
	if err := checkBinding(binding, prepared); err != nil {
		return err
	}
	p, err := s.portals.open(binding.PortalName, prepared)
	if err != nil {
		return err
	}
	p.resultFormats = append(p.resultFormats, binding.ResultFormats...)
	return p.bindParameters(binding)
}

func checkBinding(binding *Binding, prepared *preparedStatement) error {
	parameterCount, formatCount := len(binding.Parameters), len(binding.ParameterFormats)
	switch {
	case parameterCount != len(prepared.parameterTypes):
		return sqlerror.Newf(pgerrcode.ProtocolViolation, `bind message supplies %d parameters, but prepared statement "%s" requires %d`,
			parameterCount, string(binding.StatementName), len(prepared.parameterTypes))
	case formatCount > 1 && formatCount != parameterCount:
		return sqlerror.Newf(pgerrcode.ProtocolViolation, "bind message has %d parameter formats but %d parameters", formatCount, parameterCount)
	case len(binding.ResultFormats) > 1 && len(binding.ResultFormats) != len(prepared.columns):
		return sqlerror.Newf(pgerrcode.ProtocolViolation, "bind message has %d result formats but query has %d columns",
			len(binding.ResultFormats), len(prepared.columns))
	}
	return nil
}

func (p *portal) bindParameters(binding *Binding) error {
	sizeBytes := 0
	for _, data := range binding.Parameters {
		sizeBytes += len(data)
	}
	if sizeBytes > maxReusedParameterBytes {
		if err := p.parameterMemory.GrowTo(p.getContext(), p.engine.pool, sizeBytes); err != nil {
			return err
		}
	}
	if cap(p.parameterData) < sizeBytes {
		p.parameterData = make([]byte, 0, sizeBytes)
	}
	// The input 'now' needs the time before the statement has begun.
	p.context.Environment = p.settings.Current.NewEnvironment(p.transaction.GetStartTime())
	p.parameterTypes = p.prepared.parameterTypes
	for i, data := range binding.Parameters {
		value, input := types.Null, parameterInput{format: GetFormat(binding.ParameterFormats, i)}
		if data != nil {
			start := len(p.parameterData)
			p.parameterData = append(p.parameterData, data...)
			input.data = slices.Clip(p.parameterData[start:])
			var err error
			value, err = p.parseParameter(i, input.format, input.data)
			if err != nil {
				return addParameterContext(err, i)
			}
		}
		p.context.Parameters, p.parameterInputs = append(p.context.Parameters, value), append(p.parameterInputs, input)
	}
	p.parameterCount = len(binding.Parameters)
	return nil
}

// reparseParameters follows a schema change that has given parameters other types since Bind.
func (p *portal) reparseParameters() (err error) {
	for i, input := range p.parameterInputs {
		current, value := p.prepared.parameterTypes[i], &p.context.Parameters[i]
		if current.IsVersionOf(p.parameterTypes[i]) || value.IsNull() {
			continue
		}
		if input.format != types.TextFormat {
			return errParameterTypesChanged
		}
		p.parameterTypes = slices.Replace(slices.Clone(p.parameterTypes), i, i+1, current)
		if *value, err = p.parseParameter(i, input.format, input.data); err != nil {
			return addParameterContext(err, i)
		}
	}
	return nil
}

func addParameterContext(err error, index int) error {
	cause, isSQLError := errors.AsType[*sqlerror.Error](err)
	if !isSQLError {
		return err
	}
	result := *cause
	result.Where = fmt.Sprintf("portal parameter $%d", index+1)
	return &result
}

// StartBoundQueries precedes the reply to Sync or Flush. In a transaction block, it gives each SELECT that has been bound and
// not executed its snapshot, since the client may now take its portal for an open cursor.
func (s *Session) StartBoundQueries() (err error) {
	if s.transaction.GetStatus() != transaction.StatusInBlock {
		return nil
	}
	s.portals.visitOthers(nil, func(p *portal) {
		if err == nil && p.isBoundQuery() {
			p.backend.BeginStatement(p.prepared.text, p.settings.Current)
			defer p.backend.EndStatement()
			err = p.startBoundQuery()
		}
	})
	return err
}

// startBoundLocks precedes a savepoint, whose rollback keeps the bound portals. So it must keep the locks of their rows too.
func (p *portal) startBoundLocks() (err error) {
	p.portals.visitOthers(p, func(other *portal) {
		if err == nil && other.isBoundQuery() && other.prepared.isWriting {
			err = other.startBoundQuery()
			p.transaction.BeginStatement()
		}
	})
	return err
}

// isBoundQuery reports whether the portal has a SELECT that has yet to start.
func (p *portal) isBoundQuery() bool {
	return p.prepared != nil && !p.isStarted && p.prepared.isQuery && !p.prepared.isMutation
}

func (p *portal) startBoundQuery() error {
	text := p.prepared.text
	p.transaction.BeginStatement()
	defer p.transaction.EndStatement()
	var err error
	if p.prepared.isWriting {
		err = p.start(false)
	} else {
		err = p.openWithoutReading()
	}
	if err == nil {
		err = p.admitClientWait()
	}
	if err != nil {
		p.fail()
		return convertPosition(err, text)
	}
	return p.detachReader()
}

// openWithoutReading starts a read but computes no row, so that a portal that is never executed has no side effect.
func (p *portal) openWithoutReading() error {
	p.markStarted()
	p.result = result{rowCount: NoRowCount}
	plan, err := p.getExecutablePlan(p.prepared)
	if err != nil {
		return err
	}
	return p.startQuery(plan, false)
}
