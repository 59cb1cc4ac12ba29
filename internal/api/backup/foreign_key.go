package backup

// ForeignKey is a key to another table that the restore of one table leaves to its client, as JSON.
type ForeignKey struct {
	// TableName has the names of the schema and of the restored table.
	TableName []string `json:"table_name"`
	Name      string   `json:"name"`
	// Definition is the SQL that follows ADD CONSTRAINT and the name.
	Definition string `json:"definition"`
	IsNotValid bool   `json:"is_not_valid"`
	Comment    string `json:"comment,omitempty"`
}
