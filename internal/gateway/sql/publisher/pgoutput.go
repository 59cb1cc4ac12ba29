package publisher

import (
	"encoding/binary"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

// The types of the messages of pgoutput, and the tags of their rows.
const (
	messageBegin    = 'B'
	messageCommit   = 'C'
	messageDelete   = 'D'
	messageInsert   = 'I'
	messageRelation = 'R'
	messageTruncate = 'T'
	messageType     = 'Y'
	messageUpdate   = 'U'

	tagOldKey, tagOldRow, tagNewRow = 'K', 'O', 'N'
)

// commit identifies a transaction. time is in microseconds since 2000.
type commit struct {
	timestamp uint64
	time      int64
}

func (c commit) getEndLSN() uint64 { return changelog.ConvertToLSN(c.timestamp) }

// getFinalLSN returns the position of what PostgreSQL's clients know as the commit record.
func (c commit) getFinalLSN() uint64 { return c.getEndLSN() - 1 }

// encoder writes the messages of pgoutput. It omits a transaction without published changes.
type encoder struct {
	sink        messageSink
	format      types.Format
	environment *types.Environment
	commit      commit
	// nextLSN is the position of the next change.
	nextLSN uint64
	isBegun bool
	// descriptions has the last one of each table, by ID.
	descriptions map[uint32]description
	buffer       []byte
}

// description is a version of a table with its Relation message.
type description struct {
	relation *relation
	message  string
}

// startTransaction numbers at most maxChangeCount changes so that they precede the commit. A client such as Debezium needs
// distinct positions within a transaction. Those of a large one overlap earlier commits, as they can in PostgreSQL.
func (e *encoder) startTransaction(c commit, maxChangeCount uint64) {
	e.commit, e.nextLSN, e.isBegun = c, c.getFinalLSN()-maxChangeCount, false
}

func (e *encoder) endTransaction() error {
	if !e.isBegun {
		return nil
	}
	if cap(e.buffer) > retainedBytes {
		e.buffer = nil
	}
	e.nextLSN = e.commit.getEndLSN()
	return e.sendMessage(appendUint64s(append(e.buffer[:0], messageCommit, 0), e.commit.getFinalLSN(), e.commit.getEndLSN(), uint64(e.commit.time)))
}

func (e *encoder) sendMessage(message []byte) error {
	e.buffer = message
	return e.sink.sendMessage(e.commit, e.nextLSN, message)
}

func (e *encoder) sendChange(message []byte) error {
	err := e.sendMessage(message)
	e.nextLSN++
	return err
}

// prepareChange sends what must precede a change of r.
func (e *encoder) prepareChange(r *relation) (err error) {
	if !e.isBegun {
		e.isBegun = true
		message := appendUint64s(append(e.buffer[:0], messageBegin), e.commit.getFinalLSN(), uint64(e.commit.time))
		err = e.sendMessage(binary.BigEndian.AppendUint32(message, changelog.ConvertToTransactionID(e.commit.timestamp)))
	}
	if err == nil && e.descriptions[r.ID].relation != r {
		err = e.describeRelation(r)
	}
	return err
}

func (e *encoder) describeRelation(r *relation) error {
	relationMessage := appendStrings(appendOID([]byte{messageRelation}, r), r.GetSchemaName(), r.Name)
	relationMessage = binary.BigEndian.AppendUint16(append(relationMessage, r.ReplicaIdentity.GetCode()...), uint16(len(r.columns)))
	var messages [][]byte
	r.outputs = r.outputs[:0]
	for _, position := range r.columns {
		column, flags := &r.Columns[position], byte(0)
		if slices.Contains(r.identity, position) {
			flags = 1
		}
		relationMessage = appendStrings(append(relationMessage, flags), column.Name)
		relationMessage = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(relationMessage, column.Type.OID()), uint32(column.Type.Modifier()))
		r.outputs = append(r.outputs, types.GetOutputFunc(column.Type, e.format))
		if enum := column.Type.GetEnum(); enum != nil {
			name := enum.Name
			if column.Type.IsArray {
				name = "_" + name
			}
			messages = append(messages, appendStrings(binary.BigEndian.AppendUint32([]byte{messageType}, column.Type.OID()), enum.Schema, name))
		}
	}
	isKnown := e.descriptions[r.ID].message == string(relationMessage)
	if e.descriptions[r.ID] = (description{r, string(relationMessage)}); isKnown {
		return nil
	}
	for _, message := range append(messages, relationMessage) {
		if err := e.sendMessage(message); err != nil {
			return err
		}
	}
	return nil
}

// sendRowChange sends an insert if oldRow is nil, a deletion if newRow is nil, and otherwise an update.
func (e *encoder) sendRowChange(r *relation, oldRow, newRow []types.Datum) error {
	if err := e.prepareChange(r); err != nil {
		return err
	}
	messageType, isFull := byte(messageUpdate), r.ReplicaIdentity == catalog.ReplicaIdentityFull
	if oldRow == nil {
		messageType = messageInsert
	} else if newRow == nil {
		messageType = messageDelete
	}
	message := appendOID(append(e.buffer[:0], messageType), r)
	switch {
	case oldRow == nil:
	case isFull:
		message = e.appendRow(message, tagOldRow, r, oldRow)
	case newRow == nil || slices.ContainsFunc(r.identity, func(position int) bool { return !oldRow[position].IsIdentical(newRow[position]) }):
		message = e.appendRow(message, tagOldKey, r, oldRow)
	}
	if newRow != nil {
		message = e.appendRow(message, tagNewRow, r, newRow)
	}
	return e.sendChange(message)
}

func (e *encoder) appendRow(message []byte, tag byte, r *relation, row []types.Datum) []byte {
	message = binary.BigEndian.AppendUint16(append(message, tag), uint16(len(r.columns)))
	for i, position := range r.columns {
		if row[position].IsNull() || tag == tagOldKey && !slices.Contains(r.identity, position) {
			message = append(message, 'n')
		} else {
			message = r.outputs[i].AppendWithLength(append(message, "tb"[e.format]), row[position], e.environment)
		}
	}
	return message
}

func (e *encoder) sendTruncation(relations []*relation, options byte) error {
	message := append(binary.BigEndian.AppendUint32([]byte{messageTruncate}, uint32(len(relations))), options)
	for _, r := range relations {
		if r.columnListError != nil {
			return r.columnListError
		}
		if err := e.prepareChange(r); err != nil {
			return err
		}
		message = appendOID(message, r)
	}
	return e.sendChange(message)
}

func appendOID(message []byte, r *relation) []byte {
	return binary.BigEndian.AppendUint32(message, uint32(pgcatalog.ConvertIDToOID(r.ID)))
}

func appendUint64s(message []byte, values ...uint64) []byte {
	for _, value := range values {
		message = binary.BigEndian.AppendUint64(message, value)
	}
	return message
}

func appendStrings(message []byte, values ...string) []byte {
	for _, value := range values {
		message = append(append(message, value...), 0)
	}
	return message
}
