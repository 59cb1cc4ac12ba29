package plpgsql

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// A variable outlives the changes of its enum. The members keep their keys, so only its type needs replacing, unless an
// exception has undone the addition of its member.

// resolveEnum gives source the current version of its type.
func (c *compiler) resolveEnum(source *value) (err error) {
	if source.dataType.Kind != types.KindEnum {
		return nil
	}
	current, err := c.host.ResolveEnum(source.dataType)
	if err != nil || current == source.dataType {
		return err
	}
	if current.HasUnknownLabel(source.datum) {
		return sqlerror.Newf(pgerrcode.InvalidBinaryRepresentation, `the value "%s" of enum %s has been rolled back`,
			types.FormatText(source.dataType, source.datum), current.Element())
	}
	source.dataType = current
	return nil
}

// invalidateUndoneLabels follows a rollback that the variables of enclosing and its parents survive. It must precede the next
// ALTER TYPE, whose label can get the key of an undone one.
func (c *compiler) invalidateUndoneLabels(enclosing *scope) {
	invalidate := func(scalar *variable) {
		if scalar.readError == nil && !scalar.datum.IsNull() {
			scalar.readError = c.resolveEnum(&scalar.value)
		}
	}
	for ; enclosing != nil; enclosing = enclosing.parent {
		for _, declared := range enclosing.variables {
			invalidate(declared)
			for i := range declared.fields {
				invalidate(&declared.fields[i])
			}
		}
	}
}
