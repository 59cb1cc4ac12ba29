package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// qualifiers has, for each bound column reference and relation name, the qualifiers after which it means the same.
// They let the occurrences of a repeated key differ in their qualifiers. A nil map records nothing.
type qualifiers map[proto.Message][]string

// beginRecordingQualifiers must precede the binding of the expressions that bindUnlessRepeated compares.
func (b *binder) beginRecordingQualifiers() {
	if b.qualifiers == nil {
		b.qualifiers = qualifiers{}
	}
}

// recordColumn records the qualifiers of reference, which resolves to value in s.
func (known qualifiers) recordColumn(s *scope, reference *pg.ColumnRef, value expr.Expr) {
	for outer := s; outer != nil && known != nil; outer = outer.parent {
		for _, item := range outer.sources {
			for _, qualifier := range [][]string{{item.name}, {item.schemaName, item.name}} {
				other, _ := s.resolveColumn(append(qualifier, getLastString(reference.Fields)), noLocation)
				if qualifier[0] != "" && expr.AreEqual(other, value) {
					known[reference] = append(known[reference], strings.Join(qualifier, "\x00"))
				}
			}
		}
	}
}

// recordRelation records the schema in which node was found.
func (known qualifiers) recordRelation(node *pg.RangeVar, schemaName string) {
	if known != nil {
		known[node] = []string{schemaName}
	}
}

// recordRepetition gives the names in node, which is not bound, the qualifiers of those in the equal tree original.
func (known qualifiers) recordRepetition(node, original *pg.Node) {
	originals := listQualifiableNames(original)
	for index, name := range listQualifiableNames(node) {
		known[name] = known[originals[index]]
	}
}

func listQualifiableNames(root *pg.Node) (names []proto.Message) {
	syntaxtree.WalkMessages(root, func(message proto.Message) {
		if _, name := splitQualifier(message); name != "" {
			names = append(names, message)
		}
	})
	return names
}

// splitQualifier returns the parts of a column reference or a relation name. name is empty for * and for any other message.
func splitQualifier(message proto.Message) (qualifier, name string) {
	switch message := message.(type) {
	case *pg.ColumnRef:
		return strings.Join(listStrings(message.Fields[:len(message.Fields)-1]), "\x00"), getLastString(message.Fields)
	case *pg.RangeVar:
		return message.Schemaname, message.Relname
	}
	return "", ""
}

// haveSameTarget reports whether two names, which differ only in their qualifiers, are known to mean the same.
func (known qualifiers) haveSameTarget(first, second proto.Message) bool {
	firstQualifier, _ := splitQualifier(first)
	secondQualifier, _ := splitQualifier(second)
	return firstQualifier == secondQualifier || slices.Contains(known[first], secondQualifier) || slices.Contains(known[second], firstQualifier)
}

// areEqual compares two syntax trees apart from their locations and the qualifiers that are known to be equivalent.
func (known qualifiers) areEqual(left, right *pg.Node) bool {
	return areEqualMessages(left.ProtoReflect(), right.ProtoReflect(), known.haveSameTarget, false)
}

// areEqualWithoutQualifiers compares two syntax trees apart from their locations and all qualifiers.
func areEqualWithoutQualifiers(left, right *pg.Node) bool {
	return areEqualMessages(left.ProtoReflect(), right.ProtoReflect(), ignoreQualifiers, false)
}

// areEqualWithoutConstants is areEqualWithoutQualifiers apart from the values of constants too.
func areEqualWithoutConstants(left, right *pg.Node) bool {
	return areEqualMessages(left.ProtoReflect(), right.ProtoReflect(), ignoreQualifiers, true)
}

func ignoreQualifiers(_, _ proto.Message) bool { return true }

// bindUnlessRepeated binds node in s. If node means the same as original, which is bound, it returns nil and leaves s unchanged.
func (b *binder) bindUnlessRepeated(s *scope, node, original *pg.Node) (expr.Expr, error) {
	if !b.qualifiers.areEqual(node, original) {
		// Only binding tells what an unqualified name stands for.
		block, level, deferredColumns := *s.block, *s.level, b.deferredColumns
		if level.setFunctions != nil {
			level.setFunctions = new(*level.setFunctions)
		}
		value, err := b.bindExpression(s, node)
		if err != nil || !b.qualifiers.areEqual(node, original) {
			return value, err
		}
		*s.block, *s.level, b.deferredColumns = block, level, deferredColumns
	}
	if node != original {
		b.fixLiterals(node, original)
		b.repetitions = append(b.repetitions, repetition{node, original})
		b.qualifiers.recordRepetition(node, original)
	}
	return nil, nil
}
