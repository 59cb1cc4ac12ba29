package session

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// A prepared statement outlives the changes of its enum types, which keep their OIDs. These functions
// move its types and values to the version of the current catalog.

// resolveDeclaredTypes replaces each enum among declaredTypes by the version in schema.
func (p *preparedStatement) resolveDeclaredTypes(schema *catalog.Catalog) error {
	for i, declared := range p.declaredTypes {
		if declared.Kind != types.KindEnum {
			continue
		}
		current, isFound := schema.LookupType(declared.OID(), -1)
		if !isFound {
			return sqlerror.Newf(pgerrcode.UndefinedObject, "type with OID %d of parameter $%d does not exist", declared.OID(), i+1)
		}
		if current != declared {
			p.declaredTypes = slices.Replace(slices.Clone(p.declaredTypes), i, i+1, current)
		}
	}
	return nil
}

// parseParameter tries the newest version of an enum if the prepared one lacks the label.
func (p *portal) parseParameter(index int, format types.Format, data []byte) (types.Datum, error) {
	parameterType := p.parameterTypes[index]
	value, err := types.GetInputFunc(parameterType, format)(data, &p.context.Environment)
	if err == nil || parameterType.Kind != types.KindEnum {
		return value, err
	}
	schema, catalogError := p.transaction.GetCatalog(p.getContext())
	if catalogError != nil {
		return types.Null, catalogError
	}
	current, isFound := schema.LookupType(parameterType.OID(), -1)
	if !isFound || current == parameterType {
		return types.Null, err
	}
	p.parameterTypes = slices.Replace(slices.Clone(p.parameterTypes), index, index+1, current)
	return p.parseParameter(index, format, data)
}

// convertEnumParameters makes the values mean in planTypes what their labels meant when they were bound.
func (p *portal) convertEnumParameters(planTypes []types.Type) (err error) {
	for i, planType := range planTypes[:min(len(planTypes), len(p.parameterTypes))] {
		if value := &p.context.Parameters[i]; planType.Kind == types.KindEnum && planType != p.parameterTypes[i] && !value.IsNull() {
			*value, err = types.ParseText(planType, types.FormatText(p.parameterTypes[i], *value), nil)
			if err != nil {
				return addParameterContext(err, i)
			}
			p.parameterTypes = slices.Replace(slices.Clone(p.parameterTypes), i, i+1, planType)
		}
	}
	return nil
}
