package expr

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// portableFunctions lists the functions and operators that a store may evaluate. None builds a value much larger
// than its operands, and none reads more of the Context than its time zone. The first stands for any cast.
var portableFunctions = strings.Fields(`:: + - * / % abs round floor ceil date_trunc date_part extract lower upper length starts_with ~ ~* !~ !~*`)

// currentVariantIDOffset is added to the ID of a function with variants that has CurrentVariant.
const currentVariantIDOffset = 128

// GetPortableID returns the number from which NewPortableCall rebuilds c in another process, if it can.
func (c *Call) GetPortableID() (id int, readsTimeZone, ok bool) {
	f := c.function
	if slices.ContainsFunc(c.Arguments, hasJSONType) || slices.ContainsFunc(c.Arguments, hasEnumType) || hasEnumType(c) {
		return 0, false, false
	}
	if f.syntax == castSyntax || f.syntax == relabelSyntax {
		// A cast from text can read the clock, and a modifier is not part of a type's OID.
		source := c.Arguments[0].Type().Element()
		isPlain := f.syntax == relabelSyntax || source.IsInteger() || source == types.UUID || !source.IsText() && !f.result.Element().IsText()
		isPlain = isPlain && !source.HasIdentifier() && !f.result.HasIdentifier()
		return 0, f.volatility == stable, isPlain && f.name == f.result.Base().String()
	}
	id = slices.Index(portableFunctions, f.name)
	if id > 0 && f.legacyVariant != nil {
		id += currentVariantIDOffset
	}
	return id, f.volatility == stable, id > 0 && len(c.Arguments) <= 2
}

// NewPortableCall returns the call with id from GetPortableID. result is the target of a cast.
func NewPortableCall(id int, result types.Type, operands []Expr) (Expr, error) {
	variant := LegacyVariant
	if id >= currentVariantIDOffset {
		id, variant = id-currentVariantIDOffset, CurrentVariant
	}
	switch {
	case uint(id) >= uint(len(portableFunctions)) || len(operands) == 0:
		return nil, sqlerror.Newf(pgerrcode.InternalError, "no portable function has ID %d and %d operands", id, len(operands))
	case id == 0:
		return NewCast(operands[0], result, Explicit)
	}
	name := portableFunctions[id]
	overload, operands, err := resolveFunction(name, builtins[name], operands)
	if err != nil {
		return nil, err
	}
	return variant.selectVariant(overload).newSupportedCall(operands)
}
