// The migrations of an order-history service on golang-migrate.
package main

import (
	"database/sql"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-migrate/migrate/v4"
	_ "github.com/golang-migrate/migrate/v4/database/postgres"
	_ "github.com/golang-migrate/migrate/v4/source/file"
)

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func newMigrator() *migrate.Migrate {
	migrator, err := migrate.New("file://migrations", os.Getenv("DATABASE_URL"))
	checkError(err)
	migrator.LockTimeout = time.Minute
	return migrator
}

func printResult(database *sql.DB, query string) {
	var result sql.NullString
	checkError(database.QueryRow(query).Scan(&result))
	fmt.Println(result.String)
}

func main() {
	const columnsQuery = `SELECT string_agg(table_name || '.' || column_name || ' ' || data_type, ', ' ORDER BY table_name, column_name)
		FROM information_schema.columns WHERE table_schema = 'public'`
	database, err := sql.Open("postgres", os.Getenv("DATABASE_URL"))
	checkError(err)

	// Of several instances that start together, one migrates.
	var unchangedCount atomic.Int32
	var instances sync.WaitGroup
	for range 4 {
		instances.Go(func() {
			if err := newMigrator().Migrate(2); errors.Is(err, migrate.ErrNoChange) {
				unchangedCount.Add(1)
			} else {
				checkError(err)
			}
		})
	}
	instances.Wait()
	fmt.Println(unchangedCount.Load())

	migrator := newMigrator()
	checkError(migrator.Up())
	fmt.Println(migrator.Version())
	printResult(database, columnsQuery)
	printResult(database, "SELECT sum(total) FROM orders")
	checkError(migrator.Migrate(1))
	printResult(database, columnsQuery)
	checkError(migrator.Drop())
	printResult(database, columnsQuery)
}
