package syntaxtree

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func visitChildren(message protoreflect.Message, visit func(protoreflect.Message)) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				visit(value.List().Get(i).Message())
			}
		default:
			visit(value.Message())
		}
		return true
	})
}

// WalkMessages calls visit for root and then for every message below it, including those that no Node wraps,
// such as the type name of a cast.
func WalkMessages(root proto.Message, visit func(proto.Message)) {
	visit(root)
	visitChildren(root.ProtoReflect(), func(child protoreflect.Message) { WalkMessages(child.Interface(), visit) })
}

// MeasureDepth returns the number of messages on the longest path from root.
func MeasureDepth(root proto.Message) int {
	depth := 0
	visitChildren(root.ProtoReflect(), func(child protoreflect.Message) { depth = max(depth, MeasureDepth(child.Interface())) })
	return depth + 1
}

// CloneWithoutLocations returns a copy of root that equals that of any other text with the same syntax.
func CloneWithoutLocations(root *pg.Node) *pg.Node {
	root = proto.CloneOf(root)
	WalkMessages(root, func(message proto.Message) {
		if field := message.ProtoReflect().Descriptor().Fields().ByName("location"); field != nil {
			message.ProtoReflect().Clear(field)
		}
	})
	return root
}
