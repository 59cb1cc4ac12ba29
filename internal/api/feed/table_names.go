package feed

import (
	"fmt"
	"hash/fnv"
)

// HashTableNames identifies the IDs and names of the tables, without objects and staging tables. It is never 0.
func (c *Catalog) HashTableNames() uint64 {
	digest := fnv.New64a()
	for _, table := range c.Tables {
		if !table.IsObject && table.Name != "" {
			fmt.Fprintf(digest, "%d %q", table.Id, table.Name)
		}
	}
	return digest.Sum64() | 1
}
