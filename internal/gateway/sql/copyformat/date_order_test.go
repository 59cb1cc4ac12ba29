package copyformat

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestDateOrderAppliesToEverySpellingAndType(t *testing.T) {
	formats := []string{"%d-%d-2024", "%02d-%02d-2024", "%d/%d/24", "%d. %d. 2024", "%02d %02d 2024", "Fri %d/%d/2024", " %d.%d.2024 10:30"}
	for _, dataType := range []types.Type{types.Date, types.Timestamp, types.TimestampTZ, types.Date.Array()} {
		readDate := func(text, options string) (string, error) {
			if dataType.IsArray {
				text = "{" + text + "}"
			}
			rows, err := readAll(t, strings.NewReader(text+"\n"), []Column{{Name: "day", Type: dataType}}, options)
			if err != nil {
				return "", err
			}
			return strings.Trim(types.FormatText(dataType, rows[0][0]), "{}")[:len(time.DateOnly)], nil
		}
		requireDate := func(text, options string, expected time.Time) {
			actual, err := readDate(text, options)
			require.NoError(t, err, "%s, %s", text, options)
			require.Equal(t, expected.Format(time.DateOnly), actual, "%s, %s", text, options)
		}
		for date := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC); date.Year() == 2024; date = date.AddDate(0, 0, 1) {
			day, month := date.Day(), int(date.Month())
			for _, format := range formats {
				requireDate(fmt.Sprintf(format, day, month), "date_order=dmy", date)
				requireDate(fmt.Sprintf(format, month, day), "date_order=mdy", date)
				if text := fmt.Sprintf(format, month, day); day > 12 || day == month {
					requireDate(text, "", date)
				} else {
					_, err := readDate(text, "")
					require.ErrorContains(t, err, "ambiguous", text)
				}
			}
			for _, layout := range []string{time.DateOnly, "2006/1/2", "20060102", "2 Jan 2006", "Jan 2 06"} {
				requireDate(date.Format(layout), "date_order=dmy", date)
				requireDate(date.Format(layout), "", date)
			}
		}
	}
}
