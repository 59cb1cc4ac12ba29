package catalog

import "strings"

func (s *script) addReplicaIdentity(table *Table) {
	switch index := table.FindReplicaIdentityIndex(); {
	case table.ReplicaIdentity == ReplicaIdentityDefault:
	case table.ReplicaIdentity == ReplicaIdentityFull:
		s.add(AfterTables, "ALTER TABLE %s REPLICA IDENTITY FULL", FormatName(table))
	case index == nil:
		s.add(AfterTables, "ALTER TABLE %s REPLICA IDENTITY NOTHING", FormatName(table))
	default:
		s.add(AfterTables, "ALTER TABLE %s REPLICA IDENTITY USING INDEX %s", FormatName(table), QuoteName(index.Name))
	}
}

func (s *script) addPublications() {
	for _, object := range s.publications {
		publication, name, target := object.Publication, FormatName(object), ""
		if publication.HasAllTables {
			target = " FOR ALL TABLES"
		}
		s.add(AfterTables, "CREATE PUBLICATION %s%s WITH (%s)", name, target, publication.formatOptions())
		for _, id := range publication.SchemaIDs {
			s.add(AfterTables, "ALTER PUBLICATION %s ADD TABLES IN SCHEMA %s", name, FormatName(s.GetObject(id)))
		}
		for _, member := range publication.Tables {
			s.add(AfterTables, "ALTER PUBLICATION %s ADD TABLE %s", name, member.formatClause(s.GetEntry(member.ID).(*Table)))
		}
	}
}

func (p *Publication) formatOptions() string {
	var operations []string
	for _, operation := range p.Operations {
		operations = append(operations, string(operation))
	}
	options := "publish = '" + strings.Join(operations, ", ") + "'"
	if p.UsesPartitionRoot {
		options += ", publish_via_partition_root = true"
	}
	if p.HasGeneratedColumns {
		options += ", publish_generated_columns = stored"
	}
	return options
}

func (p PublishedTable) formatClause(table *Table) string {
	text := FormatName(table)
	if p = p.ResolveColumns(table); p.Columns != nil {
		text += " (" + formatNames(p.ListColumnNames(table)) + ")"
	}
	if p.Filter != nil {
		text += " WHERE " + p.FormatFilter(table)
	}
	return text
}
