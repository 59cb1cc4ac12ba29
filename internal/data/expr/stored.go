package expr

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Stored is the durable form of an expression over the columns of a table: that of an index. It is
// rebuilt with this package's constructors, so a process needs no SQL parser to evaluate it. The names of
// functions and operators are therefore part of the descriptor's format.
type Stored struct {
	Kind string `json:"kind"`
	// Name is that of a function or operator.
	Name string `json:"name,omitempty"`
	// Flag is IsNegated, IgnoreCase or IsAll, or says that a Case has an Operand.
	Flag bool `json:"flag,omitempty"`
	// HasCurrentVariant marks a node with variants that has CurrentVariant, or a call from RefuseHostZone.
	HasCurrentVariant bool `json:"revised,omitempty"`
	// RefusesHostZone marks a call from RefuseHostZone that has LegacyVariant.
	RefusesHostZone bool `json:"refuses_host_zone,omitempty"`
	// Position is that of a column, whose type the table gives.
	Position int `json:"position,omitempty"`
	// Type is that of a constant, a cast or an array. Value is the packed constant.
	Type     types.StoredType `json:"type,omitzero"`
	Value    []byte           `json:"value,omitempty"`
	Operands []Stored         `json:"operands,omitempty"`
}

// maxStoredSize is in the units of MeasureSize. Every gateway holds each stored expression.
const maxStoredSize = 200_000

// StoredTotals sums the sizes of the expressions of one index.
type StoredTotals struct{ size, enumBytes int }

// Add precedes the Store of root, and fails if that takes the index past a limit.
func (t *StoredTotals) Add(root Expr) error {
	if t.size += MeasureSize(root, maxStoredSize); t.size > maxStoredSize {
		return sqlerror.Newf(pgerrcode.StatementTooComplex, "the expressions of an index expand to more than %d terms", maxStoredSize)
	}
	Walk(root, func(node Expr) bool {
		if _, isColumn := node.(*Column); !isColumn {
			t.enumBytes += node.Type().GetStoredEnumBytes()
		}
		return true
	})
	return types.CheckStoredEnumBytes(t.enumBytes)
}

// Store returns the durable form of root, whose slots are positions in columnTypes.
func Store(root Expr, columnTypes []types.Type) (Stored, error) {
	stored := Encode(root)
	rebuilt, err := stored.Build(columnTypes)
	if err != nil || !AreEqual(root, rebuilt) {
		return Stored{}, sqlerror.NewUnsupported("the expression " + root.String() + " in an index")
	}
	return stored, nil
}

// unaryConversions are the internal calls that no name resolves to.
var unaryConversions = map[string]*function{collateC.name: collateC, paddedText.name: paddedText}

// Encode is Store for an expression that is known to be storable.
func Encode(node Expr) (stored Stored) {
	switch node := node.(type) {
	case *Column:
		stored = Stored{Kind: "column", Position: node.Slot}
	case *Constant:
		stored = Stored{Kind: "constant", Type: node.DataType.Encode(), Value: node.Value.AppendPacked(nil)}
	case *ArrayConstructor:
		stored = Stored{Kind: "array", Type: node.DataType.Encode()}
	case *And:
		stored = Stored{Kind: "and"}
	case *Or:
		stored = Stored{Kind: "or"}
	case *Not:
		stored = Stored{Kind: "not"}
	case *NullTest:
		stored = Stored{Kind: "null test", Flag: node.IsNegated}
	case *Like:
		stored = Stored{Kind: "like", Flag: node.IgnoreCase}
	case *Case:
		stored = Stored{Kind: "case", Flag: node.Operand != nil}
	case *Coalesce:
		stored = Stored{Kind: "function", Name: "coalesce"}
	case *Comparison:
		stored = Stored{Kind: "comparison", Name: node.Operator.String()}
	case *RowComparison:
		stored = Stored{Kind: "comparison", Name: node.Operator.String()}
	case *Quantified:
		stored = Stored{Kind: "quantified", Name: node.Operator.String(), Flag: node.IsAll}
	case *Call:
		stored = node.function.encode()
		stored.HasCurrentVariant = node.function.refusesHostZone
	}
	if hasVariants, isLegacy := getVariant(node); hasVariants {
		stored.HasCurrentVariant, stored.RefusesHostZone = !isLegacy, isLegacy && stored.HasCurrentVariant
	}
	for _, operand := range node.Operands() {
		stored.Operands = append(stored.Operands, Encode(operand))
	}
	return stored
}

func (f *function) encode() Stored {
	switch {
	case f.syntax == functionSyntax || unaryConversions[f.name] == f:
		return Stored{Kind: "function", Name: f.name}
	case f.syntax == operatorSyntax:
		return Stored{Kind: "operator", Name: f.name}
	}
	return Stored{Kind: "cast", Type: f.result.Encode()}
}

// MapTypes returns a copy of s in which convert has replaced each type.
func (s Stored) MapTypes(convert func(types.Type) types.Type) Stored {
	if dataType, err := s.Type.Decode(); err == nil && s.Type.OID != 0 {
		s.Type = convert(dataType).Encode()
	}
	s.Operands = slices.Clone(s.Operands)
	for index, operand := range s.Operands {
		s.Operands[index] = operand.MapTypes(convert)
	}
	return s
}

// Build returns the expression, in which slot i is the column at position i.
func (s Stored) Build(columnTypes []types.Type) (_ Expr, err error) {
	operands := make([]Expr, len(s.Operands))
	for index := range operands {
		operands[index], err = s.Operands[index].Build(columnTypes)
		if err != nil {
			return nil, err
		}
	}
	dataType, err := s.Type.Decode()
	if err != nil {
		return nil, err
	}
	switch {
	case s.Kind == "column" && uint(s.Position) < uint(len(columnTypes)):
		return NewColumn(s.Position, "", columnTypes[s.Position]), nil
	case s.Kind == "constant":
		value, _ := types.ReadPacked(s.Value, 0)
		return NewConstant(value, dataType), nil
	case s.Kind == "array":
		return NewArray(operands, dataType.Element())
	case s.Kind == "cast" && len(operands) == 1:
		return NewCast(operands[0], dataType, Explicit)
	case s.Kind == "function":
		call, err := s.getVariant().buildStoredFunction(s.Name, operands)
		if s.HasCurrentVariant || s.RefusesHostZone {
			call = refuseHostZoneInCall(call)
		}
		return call, err
	}
	return s.buildOperation(operands)
}

func (s Stored) getVariant() Variant {
	if s.HasCurrentVariant {
		return CurrentVariant
	}
	return LegacyVariant
}

func (s Stored) buildOperation(operands []Expr) (Expr, error) {
	switch count := len(operands); {
	case s.Kind == "and":
		return NewAnd(operands...)
	case s.Kind == "or":
		return NewOr(operands...)
	case s.Kind == "not" && count == 1:
		return NewNot(operands[0])
	case s.Kind == "null test" && count == 1:
		return NewNullTest(operands[0], s.Flag)
	case s.Kind == "like" && count == 2:
		return &Like{Operand: operands[0], Pattern: operands[1], IgnoreCase: s.Flag, IsLegacy: !s.HasCurrentVariant}, nil
	case s.Kind == "case" && count > 2:
		var operand Expr
		if s.Flag {
			operand = operands[count-1]
		}
		branchCount := (count - 1) / 2
		return NewCase(operand, operands[:branchCount], operands[branchCount:2*branchCount], operands[2*branchCount])
	case s.Kind == "comparison":
		if operator, ok := ParseCompareOperator(s.Name); ok {
			return NewRowComparison(operator, operands[:count/2], operands[count/2:])
		}
	case s.Kind == "quantified" && count == 2:
		return NewQuantified(s.Name, s.Flag, operands[0], operands[1])
	case s.Kind == "operator" && count == 1:
		return NewOperator(s.Name, nil, operands[0])
	case s.Kind == "operator" && count == 2 && s.Name == distinctTestName:
		return NewDistinctTest(operands[0], operands[1], false)
	case s.Kind == "operator" && count == 2:
		variant := s.getVariant()
		return variant.buildCollatedCall(s.Name, operands, func() (Expr, error) { return variant.NewOperator(s.Name, operands[0], operands[1]) })
	}
	return nil, fmt.Errorf("stored expression has an invalid node %q with %d operands", s.Kind, len(operands))
}

func (v Variant) buildStoredFunction(name string, operands []Expr) (Expr, error) {
	switch {
	case unaryConversions[name] != nil && len(operands) == 1:
		return unaryConversions[name].newCall(operands...), nil
	case name == subscriptName && len(operands) == 2:
		return NewSubscript(operands[0], operands[1])
	case name == sliceName && len(operands) == 3:
		return NewSlice(operands[0], operands[1], operands[2])
	}
	return v.buildCollatedCall(name, operands, func() (Expr, error) { return v.NewFunction(strings.ToLower(name), operands) })
}

// buildCollatedCall calls buildDefault unless an operand has the mark of NewASCIICall.
func (v Variant) buildCollatedCall(name string, operands []Expr, buildDefault func() (Expr, error)) (Expr, error) {
	for _, operand := range operands {
		if call, isCall := operand.(*Call); isCall && call.function == collateC && asciiOverloads[name] != nil {
			return v.selectVariant(asciiOverloads[name][0]).newCall(operands...), nil
		}
	}
	return buildDefault()
}

// GetColumn returns the position of the column that s is, if it is one.
func (s Stored) GetColumn() (position int, isColumn bool) { return s.Position, s.Kind == "column" }
