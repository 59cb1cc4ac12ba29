package textsearch

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Query is a tsquery: a 4-byte count, and that many nodes. An operator precedes its right operand, and that its left one.
type Query string

// Operator combines queries. The values are those of the binary format.
type Operator uint8

// A term has no operator.
const (
	noOperator Operator = iota
	Not
	And
	Or
	FollowedBy
)

const (
	termTag, operatorTag = 1, 2
	maxDistance          = 1 << weightShift
	// maxNodeCount bounds the depth of recursion.
	maxNodeCount = 1 << 15
)

var (
	precedences     = [...]int{Or: 1, And: 2, FollowedBy: 3, Not: 4, noOperator: 5}
	errQueryTooLong = sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a tsquery can have at most %d nodes and %d bytes", maxNodeCount, maxValueBytes)
	errDistance     = sqlerror.Newf(pgerrcode.InvalidParameterValue, "distance in phrase operator must be an integer value between zero and %d inclusive", maxDistance)
)

// node is a term, or an operator with its operands. Not has only the right one.
type node struct {
	left, right *node
	lexeme      string
	// index is that of the node in a decoded query, and nodeCount includes its operands there.
	index, nodeCount int32
	distance         int32
	operator         Operator
	// weightMask has a bit for each weight that the term matches, or is 0 for all.
	weightMask uint8
	isPrefix   bool
}

func (n *node) matchesLexeme(lexeme string) bool {
	return lexeme == n.lexeme || n.isPrefix && strings.HasPrefix(lexeme, n.lexeme)
}

func (n *node) acceptsWeight(candidate position) bool {
	return n.weightMask == 0 || n.weightMask&(1<<candidate.getWeight()) != 0
}

// CountNodes returns the number of terms and operators.
func (q Query) CountNodes() int { return readCount(string(q)) }

// decodeNodes returns the nodes, of which the first is the root. It returns none if q is empty or malformed.
func (q Query) decodeNodes() []node {
	decoder := queryDecoder{rest: string(q[countBytes:]), nodes: make([]node, 0, min(q.CountNodes(), maxNodeCount, len(q)))}
	if decoder.decodeNode() == nil {
		return nil
	}
	return decoder.nodes
}

// decodeRoot returns nil for an empty query.
func (q Query) decodeRoot() *node {
	if nodes := q.decodeNodes(); len(nodes) > 0 {
		return &nodes[0]
	}
	return nil
}

// Item is an operator or, if that is 0, a term.
type Item struct {
	Operator             Operator
	Lexeme               string
	IsPrefix, HasWeights bool
}

// ItemsInPostfixOrder yields each operator after its left and its right operand.
func (q Query) ItemsInPostfixOrder() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, current := range slices.Backward(q.decodeNodes()) {
			if !yield(Item{current.operator, current.lexeme, current.isPrefix, current.weightMask != 0}) {
				return
			}
		}
	}
}

type queryDecoder struct {
	rest  string
	nodes []node
}

func (d *queryDecoder) decodeNode() *node {
	const minTermBytes = 5
	if len(d.nodes) == cap(d.nodes) || len(d.rest) < minTermBytes {
		return nil
	}
	d.nodes = append(d.nodes, node{index: int32(len(d.nodes)), nodeCount: 1})
	result := &d.nodes[len(d.nodes)-1]
	if d.rest[0] == termTag {
		result.weightMask, result.isPrefix = d.rest[1], d.rest[2] != 0
		result.lexeme, d.rest, _ = strings.Cut(d.rest[3:], "\x00")
		return result
	}
	result.operator, d.rest = Operator(d.rest[1]), d.rest[2:]
	if result.operator == FollowedBy {
		result.distance, d.rest = int32(readUint16(d.rest)), d.rest[2:]
	}
	result.right = d.decodeNode()
	if result.operator != Not {
		result.left = d.decodeNode()
	}
	result.nodeCount = int32(len(d.nodes)) - result.index
	if result.right == nil || result.left == nil && result.operator != Not || result.operator < Not || result.operator > FollowedBy {
		return nil
	}
	return result
}

// encodeQuery accepts nil for the empty query.
func encodeQuery(root *node) (Query, error) {
	result, nodeCount := make([]byte, countBytes, 64), 0
	for pending := []*node{root}; len(pending) > 0; {
		current := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		switch {
		case current == nil:
			continue
		case current.distance > maxDistance:
			return "", errDistance
		case len(current.lexeme) > maxLexemeBytes:
			return "", checkLexemeLength(current.lexeme)
		}
		result, nodeCount = current.appendBinary(result), nodeCount+1
		if nodeCount > maxNodeCount || len(result) > maxValueBytes {
			return "", errQueryTooLong
		}
		pending = append(pending, current.left, current.right)
	}
	binary.BigEndian.PutUint32(result, uint32(nodeCount))
	return Query(result), nil
}

// appendBinary appends n without its operands.
func (n *node) appendBinary(buffer []byte) []byte {
	switch n.operator {
	case noOperator:
		prefixFlag := byte(0)
		if n.isPrefix {
			prefixFlag = 1
		}
		return append(append(append(buffer, termTag, n.weightMask, prefixFlag), n.lexeme...), 0)
	case FollowedBy:
		return binary.BigEndian.AppendUint16(append(buffer, operatorTag, byte(n.operator)), uint16(n.distance))
	}
	return append(buffer, operatorTag, byte(n.operator))
}

// ParseBinaryQuery validates the binary format.
func ParseBinaryQuery(data string) (Query, error) {
	if len(data) < countBytes {
		return "", errBinaryFormat
	}
	for _, current := range Query(data).decodeNodes() {
		if current.operator == noOperator && (current.lexeme == "" || !utf8.ValidString(current.lexeme) || current.weightMask >= 1<<len(weightLetters)) {
			return "", errBinaryFormat
		}
	}
	result, err := encodeQuery(Query(data).decodeRoot())
	if err == nil && string(result) != data {
		return "", errBinaryFormat
	}
	return result, err
}

// Combine joins two queries with And or Or, or with FollowedBy at the distance 1. An empty operand is left out.
func Combine(operator Operator, left, right Query) (Query, error) {
	result := &node{operator: operator, left: left.decodeRoot(), right: right.decodeRoot(), distance: 1}
	switch {
	case result.left == nil:
		return right, nil
	case result.right == nil:
		return left, nil
	}
	return encodeQuery(result)
}

// Negate returns the negation of q, which is empty if q is.
func (q Query) Negate() (Query, error) {
	if q.CountNodes() == 0 {
		return q, nil
	}
	return encodeQuery(&node{operator: Not, right: q.decodeRoot()})
}

// AppendText appends the text format of q.
func (q Query) AppendText(buffer []byte) []byte {
	if root := q.decodeRoot(); root != nil {
		return root.appendText(buffer, 0)
	}
	return buffer
}

func (n *node) appendText(buffer []byte, minPrecedence int) []byte {
	precedence := precedences[n.operator]
	switch {
	case precedence < minPrecedence:
		return append(n.appendText(append(buffer, "( "...), 0), " )"...)
	case n.operator == noOperator:
		return n.appendTermText(buffer)
	case n.operator == Not:
		return n.right.appendText(append(buffer, '!'), precedence)
	}
	buffer = n.left.appendText(buffer, precedence)
	switch {
	case n.operator == And:
		return n.right.appendText(append(buffer, " & "...), precedence)
	case n.operator == Or:
		return n.right.appendText(append(buffer, " | "...), precedence)
	case n.distance == 1:
		buffer = append(buffer, " <-> "...)
	default:
		buffer = append(strconv.AppendInt(append(buffer, " <"...), int64(n.distance), 10), "> "...)
	}
	return n.right.appendText(buffer, precedence+1)
}

func (n *node) appendTermText(buffer []byte) []byte {
	buffer = appendQuotedLexeme(buffer, n.lexeme)
	if n.isPrefix || n.weightMask != 0 {
		buffer = append(buffer, ':')
	}
	if n.isPrefix {
		buffer = append(buffer, '*')
	}
	for weight := len(weightLetters) - 1; weight >= 0; weight-- {
		if n.weightMask&(1<<weight) != 0 {
			buffer = append(buffer, weightLetters[weight])
		}
	}
	return buffer
}

// AppendSortKey appends bytes with PostgreSQL's order of queries. That ignores weights and prefix marks, and compares
// sizes and checksums before text.
func (q Query) AppendSortKey(key []byte) []byte {
	nodes, textBytes := q.decodeNodes(), 0
	for _, current := range nodes {
		if current.operator == noOperator {
			textBytes += len(current.lexeme) + 1
		}
	}
	key = binary.BigEndian.AppendUint32(append(key, q[:countBytes]...), uint32(textBytes))
	if len(nodes) == 0 {
		return key
	}
	return nodes[0].appendSortKey(key)
}

func (n *node) appendSortKey(key []byte) []byte {
	if n == nil {
		return key
	}
	key = append(key, ^byte(n.operator))
	if n.operator != noOperator {
		return binary.BigEndian.AppendUint16(n.left.appendSortKey(n.right.appendSortKey(key)), ^uint16(n.distance))
	}
	// PostgreSQL's checksum has the table of CRC-32, but shifts the other way. Its complement descends as a signed integer.
	checksum := ^uint32(0)
	for _, character := range []byte(n.lexeme) {
		checksum = crc32.IEEETable[byte(checksum>>24)^character] ^ checksum<<8
	}
	return append(append(binary.BigEndian.AppendUint32(key, checksum^1<<31), n.lexeme...), 0)
}
