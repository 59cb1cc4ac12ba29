package ddl

import (
	"cmp"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// alterDatabase runs ALTER DATABASE ... SET or RESET, which applies to the sessions that begin after the commit.
func (s *statement) alterDatabase(node *pg.AlterDatabaseSetStmt) error {
	if err := s.checkDatabaseChange(node.Dbname); err != nil {
		return err
	}
	committed := s.host.GetReader().Snapshot().Catalog.GetSettings()
	previous := cmp.Or(s.settings, &metapb.DatabaseSettings{Version: committed.Version + 1, Values: committed.Values})
	values, err := settings.ApplyToDefaults(previous.Values, node.Setstmt)
	if err := cmp.Or(err, s.CheckVersion3Settings(values)); err != nil {
		return err
	}
	s.settings = &metapb.DatabaseSettings{Version: previous.Version, Values: values}
	return nil
}

func (s *statement) checkDatabaseChange(name string) error {
	if name != catalog.DatabaseName {
		return sqlerror.Newf(pgerrcode.InvalidCatalogName, `database "%s" does not exist`, name)
	}
	return s.host.GetPrincipal().CheckSuperuser("change the database")
}
