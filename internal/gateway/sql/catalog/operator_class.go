package catalog

import "ordex.invalid/ordex.git/internal/data/types"

// GetOperatorClassName returns the name of PostgreSQL's default B-tree operator class of a type, which is the only one that Ordex has.
func GetOperatorClassName(keyType types.Type) string {
	switch {
	case keyType.IsArray:
		return "array_ops"
	case keyType.Kind == types.KindEnum:
		return "enum_ops"
	case keyType.Base() == types.Varchar:
		return "text_ops"
	}
	return keyType.CatalogName() + "_ops"
}
