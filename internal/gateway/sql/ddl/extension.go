package ddl

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func (s *statement) createExtension(node *pg.CreateExtensionStmt) error {
	if node.Extname == catalog.PreinstalledExtensionName {
		return s.skipOrFail(sqlerror.Newf(pgerrcode.DuplicateObject, `extension "%s" already exists`, node.Extname), node.IfNotExists)
	}
	return checkExtension(node.Extname)
}

func checkExtension(name string) error {
	if catalog.ExtensionVersions[name] == "" {
		return sqlerror.NewUnsupported(`the extension "` + name + `"`)
	}
	return nil
}
