// An order-history service on GORM.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"
)

type Customer struct {
	ID    uint
	Email string `gorm:"uniqueIndex;not null"`
}

// firstProduct is an earlier version of Product.
type firstProduct struct {
	ID    uint
	Title string `gorm:"size:40"`
	Stock int32
	Fax   string
}

func (firstProduct) TableName() string { return "products" }

type Product struct {
	ID    uint
	Name  string `gorm:"size:80;not null;comment:As shown in the shop"`
	Stock int64  `gorm:"check:stock >= 0"`
}

type Order struct {
	gorm.Model
	CustomerID uint `gorm:"index:orders_by_customer"`
	Customer   Customer
	Number     int        `gorm:"index:orders_by_customer"`
	Status     string     `gorm:"size:10;default:new"`
	Items      []LineItem `gorm:"constraint:OnDelete:CASCADE"`
}

type LineItem struct {
	OrderID   uint `gorm:"primaryKey"`
	ProductID uint `gorm:"primaryKey"`
	Product   Product
	Price     float64 `gorm:"type:numeric(8,2)"`
}

var errSoldOut = errors.New("the product is sold out")

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func migrate(database *gorm.DB) {
	checkError(database.AutoMigrate(&firstProduct{}))
	checkError(database.Create([]firstProduct{{Title: "Kettle", Stock: 5}, {Title: "Mug", Stock: 9}}).Error)
	checkError(database.Migrator().RenameColumn(&Product{}, "title", "name"))
	checkError(database.Migrator().DropColumn(&Product{}, "fax"))
	// The second run compares the models with what it reflects.
	for range 2 {
		checkError(database.AutoMigrate(&Customer{}, &Product{}, &Order{}, &LineItem{}))
	}
}

func printSchema(migrator gorm.Migrator) {
	tables, err := migrator.GetTables()
	checkError(err)
	var lines []string
	for _, table := range tables {
		columns, columnError := migrator.ColumnTypes(table)
		indexes, indexError := migrator.GetIndexes(table)
		checkError(cmp.Or(columnError, indexError))
		for _, column := range columns {
			lines = append(lines, fmt.Sprintln(table, column.Name(), fmt.Sprint(column.ColumnType()), fmt.Sprint(column.Nullable()),
				fmt.Sprint(column.PrimaryKey()), fmt.Sprint(column.AutoIncrement()), fmt.Sprint(column.DefaultValue()), fmt.Sprint(column.Comment())))
		}
		for _, index := range indexes {
			lines = append(lines, fmt.Sprintln(table, index.Name(), slices.Sorted(slices.Values(index.Columns())), fmt.Sprint(index.Unique())))
		}
	}
	slices.Sort(lines)
	fmt.Println(lines)
}

func createOrder(database *gorm.DB, customer Customer, number int, products ...Product) error {
	order := Order{CustomerID: customer.ID, Number: number}
	for _, product := range products {
		order.Items = append(order.Items, LineItem{ProductID: product.ID, Price: float64(number) / 4})
	}
	return database.Create(&order).Error
}

func printPages(database *gorm.DB, customer Customer) {
	sortItems := func(items *gorm.DB) *gorm.DB { return items.Order("product_id") }
	for before := 100; before > 0; {
		var page []Order
		checkError(database.Joins("Customer").Preload("Items", sortItems).Preload("Items.Product").
			Where("customer_id = ? AND number < ?", customer.ID, before).Order("number DESC").Limit(4).Find(&page).Error)
		for _, order := range page {
			for _, item := range order.Items {
				fmt.Println(order.Number, order.Status, order.Customer.Email, item.Product.Name, item.Price)
			}
		}
		before = page[len(page)-1].Number
	}
}

func checkOut(transaction *gorm.DB, customer Customer, number int, product Product) error {
	if err := transaction.Clauses(clause.Locking{Strength: "UPDATE"}).First(&product).Error; err != nil || product.Stock == 0 {
		return cmp.Or(err, errSoldOut)
	}
	if err := transaction.Model(&product).Update("stock", product.Stock-1).Error; err != nil {
		return err
	}
	return createOrder(transaction, customer, number, product)
}

func main() {
	database, err := gorm.Open(postgres.Open(os.Getenv("DATABASE_URL")), &gorm.Config{Logger: logger.Discard})
	checkError(err)
	migrate(database)
	printSchema(database.Migrator())

	customers := []Customer{{Email: "a@example.com"}, {Email: "b@example.com"}}
	var products []Product
	checkError(cmp.Or(database.Create(customers).Error, database.Order("name").Find(&products).Error))
	for number := range 20 {
		checkError(createOrder(database, customers[number%2], number, products...))
	}
	printPages(database, customers[0])

	var soldOutCount atomic.Int32
	var checkouts sync.WaitGroup
	for index := range 8 {
		checkouts.Go(func() {
			err := database.Transaction(func(transaction *gorm.DB) error { return checkOut(transaction, customers[1], 100+index, products[0]) })
			if errors.Is(err, errSoldOut) {
				soldOutCount.Add(1)
			} else {
				checkError(err)
			}
		})
	}
	checkouts.Wait()
	var orderCount int64
	checkError(database.Model(&Order{}).Count(&orderCount).Error)
	fmt.Println(soldOutCount.Load(), orderCount)
}
