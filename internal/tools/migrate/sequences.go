package migrate

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

type sequenceValue struct {
	name      string
	lastValue int64
	isCalled  bool
}

func (s *session) listSequenceNames() (names []string) {
	for _, o := range s.objects {
		if (o.Kind == "sequence" || o.Kind == "identity") && o.isInTarget() {
			names = append(names, o.Name)
		}
	}
	return names
}

func (s *session) readSequences(ctx context.Context, connection *pgx.Conn) ([]sequenceValue, error) {
	names, queries := s.listSequenceNames(), &pgx.Batch{}
	values := make([]sequenceValue, len(names))
	for index, name := range names {
		values[index].name = name
		queries.Queue("SELECT last_value, is_called FROM " + name).QueryRow(func(result pgx.Row) error {
			return result.Scan(&values[index].lastValue, &values[index].isCalled)
		})
	}
	return values, connection.SendBatch(ctx, queries).Close()
}

// copySequences leaves the cutover only those that advance later, since each setval changes the target's catalog.
func (s *session) copySequences(ctx context.Context) error {
	values, err := s.readSequences(ctx, s.source)
	if err != nil {
		return err
	}
	return s.writeSequences(ctx, s.target, values)
}

func (s *session) writeSequences(ctx context.Context, connection *pgx.Conn, values []sequenceValue) error {
	currentValues, err := s.readSequences(ctx, connection)
	if err != nil {
		return err
	}
	for index, value := range values {
		if value == currentValues[index] {
			continue
		}
		if err := executeStatement(ctx, connection, "SELECT setval($1::text::regclass, $2, $3)", value.name, value.lastValue, value.isCalled); err != nil {
			return fmt.Errorf("set sequence %s: %w", value.name, err)
		}
	}
	return nil
}
