package importer

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestHeadersLineEndingsAndEmptyRows(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	for name, test := range map[string]struct {
		// content has a form feed between files.
		definition, columns, content                 string
		expectedRows, expectedWarning, expectedError string
		isForced                                     bool
	}{
		"layout_per_file":       {content: "city;ID;Full Name\nx,y;1;a\n\f\ufefffull_name\tcity\tid\nb;c\tz\t2\n", expectedRows: "1|a|x,y\n2|b;c|z"},
		"missing_column":        {content: "\"full_name\";\"id\"\na;1\n", expectedRows: "1|a|none", expectedWarning: `lacks the columns ["city"]`},
		"other_names":           {content: "id,Kunde,Ort\n1,a,x\n", expectedError: `header field 2, "Kunde", names none`},
		"missing_header":        {content: "1,a,x\n2,b,y\n", expectedError: "names none of the columns"},
		"listed_other_names":    {columns: "id full_name city", content: "id,Kunde,Ort\n1,a,x\n", expectedRows: "1|a|x"},
		"listed_without_header": {columns: "id city", content: "1,x\n2,y\n", expectedError: `has the value "1", so it may be a row`},
		"row_of_date":           {definition: "a date, b text", columns: "a b", content: "2024-01-01,x\n2024-01-02,y\n", expectedError: "may be a row"},
		"row_of_local_date":     {definition: "a date, b text", columns: "a b", content: "31.01.2024;x\n01.02.2024;y\n", expectedError: "may be a row"},
		"row_of_boolean":        {definition: "a text, b boolean, c int", columns: "a b c", content: "x,yes,\ny,no,1\n", expectedError: "may be a row"},
		"row_of_codes":          {definition: "a text, b text", columns: "a b", content: "SKU-1,x\nSKU-22,y\n", expectedError: "may be a row"},
		"row_of_addresses":      {definition: "a text, b text", columns: "a b", content: "x,x@a.example\ny,y@b.example\n", expectedError: "may be a row"},
		"row_with_bad_value":    {definition: "a int, b int", columns: "a b", content: "1,N/A\n2,3\n", expectedError: "may be a row"},
		"row_of_number_as_text": {definition: "a text, b text", columns: "a b", content: "1,Name\nA7,y\n", expectedError: `has the value "1"`},
		"row_of_texts":          {definition: "customer text, city text", columns: "customer city", content: "Alice,Kansas City\nBob,Rome\n", expectedError: "may be a row"},
		"header_of_labels":      {definition: "customer text, b text", columns: "customer b", content: "CustomerName,Zip code\nBob,x\n", expectedError: "may be a row"},
		"row_of_years":          {definition: "a text, b int, c int", columns: "a b c", content: "x,2023,2024\ny,2015,2018\n", expectedError: "may be a row"},
		"row_of_one_year":       {definition: "a text, b int", columns: "a b", content: "x,2000\ny,150\n", expectedError: "--force-header"},
		"forced_header":         {definition: "a text, b int", columns: "a b", content: "x,2000\ny,150\n", isForced: true, expectedRows: "y|150"},
		"header_of_years":       {definition: "a text, b int, c int", columns: "a b c", content: "region,2023,2024\n \nx,1,2\n", expectedError: "may be a row"},
		"title_above_years":     {definition: "a text, b int, c int", columns: "a b c", content: "Sales,,\n,,\nregion,2023,2024\nx,1,2\n", expectedError: "may be a title"},
		"year_of_column":        {definition: "a text, sales_2023 int", columns: "a sales_2023", content: "region,2023\nx,1\n", expectedError: "may be a row"},
		"header_that_is_no_row": {definition: "a int, b int", columns: "a b", content: "Nr,2023\n1,2\n", expectedRows: "1|2", expectedWarning: "skipped as its header"},
		"header_of_months":      {definition: "a text, b int", columns: "a b", content: "region,Jan 2024\nx,1\n", expectedRows: "x|1"},
		"header_of_texts":       {definition: "a text, b text", columns: "a b", content: "col1,col2\nv1,v2\n", expectedError: "may be a row"},
		"listed_in_two_cases":   {definition: "a text, b int", columns: "a b", content: "Name,Age\nc,1\n\fname,age\ng,2\n", expectedRows: "c|1\ng|2"},
		"row_of_label_words":    {definition: "school text, town text", columns: "school town", content: "Penn State,State College\nYale,New Haven\n", expectedError: "may be a row"},
		"row_in_two_files":      {definition: "a text, b text", columns: "a b", content: "x,y\nc,d\n\fx,y\ng,h\n", expectedError: "may be a row"},
		"row_in_latin1":         {definition: "a text, b text", columns: "a b", content: "Zo\xeb,K\xf6ln\nBob,Rome\n", expectedError: "may be a row"},
		"row_of_day_first":      {definition: "a text, b date", columns: "a b", content: "x,31/01/2024\ny,\n", expectedError: "may be a row"},
		"divided_file":          {definition: "a text, b text", columns: "a b", content: "a,b\nc,d\n\fe,f\ng,h\n", expectedError: "so one may be a row"},
		"spaces":                {content: "id, full_name, city\n1, a, x\n", expectedRows: "1| a| x", expectedWarning: "spaces around"},
		"all_quoted":            {definition: "a int, b text", content: `"a","b"` + "\n" + `"1",""`, expectedRows: "1|", expectedWarning: "--force-null"},
		"trailing_delimiter":    {content: "id,full_name,city,\n1,a,x,\n", expectedError: "header field 4 has no name"},
		"listed_columns":        {columns: "city id", content: "Ort;Nr\nx;1\n", expectedRows: "1|NULL|x"},
		"exact_case":            {definition: `"Code" text, code text`, content: "code,Code\na,b\n", expectedRows: "b|a"},
		"mixed_line_endings":    {content: "id,full_name,city\r\n1,\"a\r\nb\",x\n2,c,y\r\n3,d,z", expectedRows: "1|a\r\nb|x\n2|c|y\n3|d|z"},
		"empty_rows":            {content: "\n;;\nid;full_name;city\n\n1;\"a\n\nb\";x\n;;\n ; ; \n \n2;c;y\n;;;;\n", expectedRows: "1|a\n\nb|x\n2|c|y"},
		"row_of_nulls":          {definition: "a int, b text", content: "a,b\n\n,\n1,x\n", expectedRows: "1|x\nNULL|NULL"},
		"nullable_column":       {definition: "a int", content: "a\n\n1\n", expectedRows: "1\nNULL"},
		"not_null_column":       {definition: "a int NOT NULL", content: "a\n\n1\n", expectedRows: "1"},
		"line_of_bad_row":       {content: "\nid,full_name,city\n\n,,\r\n,a,\n", expectedError: "a.csv, line 5"},
		"carriage_return":       {definition: "a text", content: "a\nx\ry\n", expectedError: "unquoted carriage return"},
		"unknown_name":          {content: "city,id,nam\nx,1,a\n", expectedError: `a.csv, line 1: header field 3, "nam", names none`},
		"extra_column":          {content: "id,full_name,city,zip\n1,a,x,9\n", expectedError: `header field 4, "zip"`},
		"repeated_name":         {content: "id,city,City\n1,x,y\n", expectedError: "the same column as field 2"},
		"ambiguous_case":        {definition: `"Code" text, code text`, content: "CODE\na\n", expectedError: "use the exact name"},
		"two_delimiters":        {content: "a,b;c,d;e\n1,2;3,4;5\n", expectedError: "several possible delimiters"},
		"title_line":            {content: "Customers\nid,full_name,city\n1,a,x\n", expectedError: "remove any title"},
		"empty_header":          {content: "\n1,a,x\n2,b,y\n", expectedError: "may be a row"},
		"conflicting_order":     {columns: "city id", content: "id,city\n1,2\n", expectedError: "another order than --columns"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, c, "CREATE TABLE @ ("+cmp.Or(test.definition, "id int PRIMARY KEY, full_name text, city text DEFAULT 'none'")+")")
			f.setCopyOptions("format", "csv", "header", "true")
			f.options.Columns = strings.Fields(test.columns)
			f.options.ForcesHeader = test.isForced
			require.NoError(t, CheckTable(t.Context(), &f.options))
			input, err := f.scanContents(strings.Split(test.content, "\f")...)
			if err == nil {
				_, err = Run(t.Context(), f.options, input)
			}
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			f.expect("SELECT * FROM @ ORDER BY 1", test.expectedRows)
			require.Equal(t, test.expectedWarning == "", len(input.Warnings) == 0)
			require.Contains(t, strings.Join(input.Warnings, ""), test.expectedWarning)
		})
	}
}

func TestSampleHasLayoutOfLargestFile(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, options: Options{TargetColumns: []string{"id", "name", "city"}}}
	f.setCopyOptions("format", "csv", "header", "true")
	input, err := f.scanContents("id;name\n1;a,b\n", "name,city,id\nc,x,2\nd,y,3\n")
	require.NoError(t, err)
	require.Equal(t, []string{"name", "city", "id"}, input.sampleLayout.columns)
	require.ElementsMatch(t, []string{`"a,b",,1`, "c,x,2", "d,y,3"}, strings.Fields(string(input.GetSample())))
}
