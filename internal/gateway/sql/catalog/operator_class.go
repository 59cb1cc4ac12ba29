package catalog

import "ordex.invalid/ordex.git/internal/data/types"

// The index methods, and the only operator class that is not the default of its type.
const (
	OrderedMethod, InvertedMethod = "btree", "gin"
	PathOperatorClass             = "jsonb_path_ops"
)

// InvertedOperatorClasses lists those of InvertedMethod.
var InvertedOperatorClasses = []string{"array_ops", "jsonb_ops", PathOperatorClass, "tsvector_ops"}

// GetMethod returns the name after USING.
func (i *Index) GetMethod() string {
	if i.IsInverted {
		return InvertedMethod
	}
	return OrderedMethod
}

// GetOperatorClassName returns the name of the operator class of k, whose type is keyType.
func (k KeyColumn) GetOperatorClassName(keyType types.Type) string {
	if k.HasPathOperators {
		return PathOperatorClass
	}
	return GetOperatorClassName(keyType)
}

// GetOperatorClassName returns the name of PostgreSQL's default operator class of a type.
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
