package workload

import (
	"context"
	"fmt"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// listSaleRelations starts with restocks, which marks the other tables as the shop's.
func listSaleRelations(s *shop.Shop) []relation {
	newRelation := func(definition string, keyCount int64) relation {
		return relation{definition: definition, keyCount: keyCount, rangeCount: min(1+keyCount/100, 2048)}
	}
	return []relation{
		newRelation(`CREATE TABLE restocks (id bigint PRIMARY KEY, quantity bigint NOT NULL)`, 0),
		newRelation(`CREATE TABLE stock (product_id bigint PRIMARY KEY, quantity bigint NOT NULL CHECK (quantity >= 0))`, s.ProductCount),
		newRelation(`CREATE TABLE seller_balances (seller_id bigint PRIMARY KEY, cents bigint NOT NULL)`, s.SellerCount),
	}
}

// GetSaleTables returns the CREATE TABLE statement of each table that the sale mix uses, by the table's name.
func GetSaleTables() map[string]string {
	s, definitions := &shop.Shop{}, map[string]string{}
	for _, r := range append(listRelations(s, 0, 0), listSaleRelations(s)...) {
		if !r.isIndex {
			definitions[strings.Fields(r.definition)[2]] = r.definition
		}
	}
	return definitions
}

func listSaleSources(s *shop.Shop) []*tableSource {
	columns := []uint32{int8Type, int8Type}
	return []*tableSource{
		{"stock", "product_id", columns, s.ProductCount, 1, func(values []argument, id int64) []argument {
			return append(values, argument{number: id}, argument{number: shop.GetInitialStock(id)})
		}},
		{"seller_balances", "seller_id", columns, s.SellerCount, 1, func(values []argument, id int64) []argument {
			return append(values, argument{number: id}, argument{})
		}},
	}
}

// prepareSaleTables creates the sale's tables in shard 0, and waits for them in the other shards.
func (s *loadSession) prepareSaleTables(ctx context.Context) error {
	for s.options.Shard.Index > 0 {
		if exists, err := s.hasTable(ctx, "seller_balances"); exists || err != nil {
			return err
		}
		if err := wait.Sleep(ctx, 500*time.Millisecond); err != nil {
			return fmt.Errorf("wait for shard 0 to create the sale's tables: %w", err)
		}
	}
	if err := s.checkNoForeignTable(ctx, "restocks", listSaleSources(s.shop)); err != nil {
		return err
	}
	for _, r := range listSaleRelations(s.shop) {
		if err := s.executeOnce(ctx, r.formatDefinition(s.isOrdex)); err != nil {
			return err
		}
	}
	return nil
}

// completeSaleSchema adds the foreign keys and the escrow columns once all shards have finished. The generated rows satisfy
// the keys, so those are not validated.
func (s *loadSession) completeSaleSchema(ctx context.Context) error {
	stored, err := s.fetchSettings(ctx)
	if err != nil || !stored.isLoaded() {
		return err
	}
	for _, key := range []struct{ table, column, parent string }{
		{"orders", "customer_id", "customers"}, {"orders", "seller_id", "seller_balances"},
		{"line_items", "order_id", "orders"}, {"line_items", "product_id", "products"},
	} {
		sql := fmt.Sprintf("ALTER TABLE %[1]s ADD CONSTRAINT %[1]s_%[2]s_fkey FOREIGN KEY (%[2]s) REFERENCES %[3]s NOT VALID", key.table, key.column, key.parent)
		if err := s.executeOnce(ctx, sql); err != nil {
			return err
		}
	}
	for _, column := range []string{"stock ALTER COLUMN quantity", "seller_balances ALTER COLUMN cents"} {
		if !s.isOrdex {
			break
		}
		if err := s.executeOnce(ctx, "ALTER TABLE "+column+" SET (escrow = true)"); err != nil {
			return err
		}
	}
	return s.executeOnce(ctx, "INSERT INTO shop_settings VALUES ('"+saleSetting+"', 1)")
}
