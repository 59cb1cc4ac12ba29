package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// dataVersion changes whenever package shop generates other data from the same parameters.
const dataVersion = 1

var (
	errNoShop      = errors.New("the database has no shop: run 'ordex workload init' first")
	errDataVersion = errors.New("the shop was loaded by an incompatible version of ordex")
)

// settings is the table shop_settings, which describes the loaded data.
type settings struct {
	shop.Parameters
	version int64
	// batchSize fixes the bounds of the load's transactions, so that a load can be resumed. It is 0 for an import.
	batchSize int64
	// hasSale is 1 once the sale's tables and foreign keys are complete.
	hasSale      int64
	loadedShards map[Shard]bool
}

const (
	loadedShardPrefix = "loaded_shard_"
	saleSetting       = "has_sale"
)

func (s *settings) getFields() map[string]*int64 {
	return map[string]*int64{
		"version": &s.version, "batch_size": &s.batchSize, "seed": &s.Seed, "order_count": &s.OrderCount,
		"customer_count": &s.CustomerCount, "largest_seller_order_count": &s.LargestSellerOrderCount,
	}
}

func (s *settings) formatInsert() string {
	var rows []string
	for name, value := range s.getFields() {
		rows = append(rows, fmt.Sprintf("('%s', %d)", name, *value))
	}
	return "INSERT INTO shop_settings VALUES " + strings.Join(rows, ", ")
}

func formatLoadedShardInsert(shard Shard) string {
	return fmt.Sprintf("INSERT INTO shop_settings VALUES ('%s%s', 1)", loadedShardPrefix, shard.String())
}

// isLoaded reports whether all shards of some load have finished.
func (s *settings) isLoaded() bool {
	finishedCounts := map[int]int{}
	for shard := range s.loadedShards {
		finishedCounts[shard.Count]++
		if finishedCounts[shard.Count] == shard.Count {
			return true
		}
	}
	return false
}

func readSettings(ctx context.Context, connection *pgconn.PgConn) (settings, error) {
	result := settings{loadedShards: map[Shard]bool{}}
	rows, err := queryRows(ctx, connection, "SELECT name, value FROM shop_settings")
	if sqlclient.GetSQLState(err) == pgerrcode.UndefinedTable || err == nil && len(rows) == 0 {
		return result, errNoShop
	} else if err != nil {
		return result, fmt.Errorf("read shop_settings: %w", err)
	}
	fields := result.getFields()
	fields[saleSetting] = &result.hasSale
	for _, values := range rows {
		var shard Shard
		if field := fields[string(values[0])]; field != nil {
			*field = parseInteger(values[1])
		} else if shard.Set(strings.TrimPrefix(string(values[0]), loadedShardPrefix)) == nil {
			result.loadedShards[shard] = true
		}
	}
	if result.version != dataVersion {
		return result, fmt.Errorf("%w: its data version is %d; expected %d", errDataVersion, result.version, dataVersion)
	}
	return result, nil
}

// queryRows runs one statement and returns its rows as text.
func queryRows(ctx context.Context, connection *pgconn.PgConn, sql string) ([][][]byte, error) {
	results, err := connection.Exec(ctx, sql).ReadAll()
	if err != nil || len(results) == 0 {
		return nil, err
	}
	return results[0].Rows, nil
}

// OpenShop returns the generator of the data that a database holds.
func OpenShop(ctx context.Context, dsn string) (*shop.Shop, error) {
	s, _, err := openShop(ctx, dsn)
	return s, err
}

func openShop(ctx context.Context, dsn string) (s *shop.Shop, hasSale bool, err error) {
	connection, err := connect(ctx, dsn)
	if err != nil {
		return nil, false, err
	}
	defer connection.Close(ctx)
	stored, err := readSettings(ctx, connection)
	if err != nil {
		return nil, false, err
	}
	if !stored.isLoaded() {
		return nil, false, errors.New("the shop is not fully loaded: run 'ordex workload init' again, or wait for its other shards")
	}
	s, err = shop.New(stored.Parameters)
	return s, stored.hasSale == 1, err
}
