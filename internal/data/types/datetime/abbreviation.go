package datetime

import (
	"slices"
	"strings"
	"sync"
	"time"
)

// universalAbbreviations mean UTC in every session.
var universalAbbreviations = []string{"UTC", "Z", "GMT", "UT", "UCT", "ZULU"}

// abbreviationOffsets holds the minutes east of UTC of the abbreviations that have one meaning.
//
//nolint:misspell // Abbreviations are not words.
var abbreviationOffsets = map[string]int{
	"ACDT": 630, "ACSST": 630, "ACST": 570, "ACT": -300, "ACWST": 525, "ADT": -180, "AEDT": 660, "AESST": 660, "AEST": 600,
	"AFT": 270, "AKDT": -480, "AKST": -540, "ALMST": 420, "ALMT": 360, "AMT": -240, "AST": -240, "AWSST": 540, "AWST": 480,
	"AZOST": 0, "AZOT": -60, "BDST": 120, "BDT": 360, "BNT": 480, "BORT": 480, "BOT": -240, "BRA": -180, "BRST": -120,
	"BRT": -180, "BST": 60, "BTT": 360, "CADT": 630, "CAST": 570, "CCT": 480, "CDT": -300, "CEST": 120, "CET": 60, "CETDST": 120,
	"CHADT": 825, "CHAST": 765, "CHUT": 600, "CLST": -180, "COT": -300, "CST": -360, "CXT": 420, "DDUT": 600, "EAT": 180,
	"EDT": -240, "EEST": 180, "EET": 120, "EETDST": 180, "EGST": 0, "EGT": -60, "EST": -300, "FET": 180, "FJST": 780, "FJT": 720,
	"FNST": -60, "FNT": -120, "GALT": -360, "GAMT": -540, "GFT": -180, "GILT": 720, "HKT": 480, "HST": -600, "ICT": 420,
	"IDT": 180, "IRT": 210, "IST": 120, "JAYT": 540, "JST": 540, "KDT": 600, "KGST": 360, "KST": 540, "LHST": 630, "LIGT": 600,
	"MART": -570, "MDT": -360, "MEST": 120, "MESZ": 120, "MET": 60, "METDST": 120, "MEZ": 60, "MHT": 720, "MMT": 390, "MPT": 600,
	"MSD": 240, "MST": -420, "MUST": 300, "MUT": 240, "MVT": 300, "MYT": 480, "NDT": -150, "NFT": -210, "NPT": 345, "NST": -210,
	"NZDT": 780, "NZST": 720, "NZT": 720, "PDT": -420, "PET": -300, "PGT": 600, "PHT": 480, "PKST": 360, "PKT": 300,
	"PMDT": -120, "PMST": -180, "PONT": 660, "PST": -480, "PWT": 540, "PYST": -180, "RET": 240, "SADT": 630, "SAST": 120,
	"SCT": 240, "TAHT": -600, "TFT": 300, "TJT": 300, "TOT": 780, "TRUT": 600, "TVT": 720, "ULAST": 540, "UYST": -120,
	"UYT": -180, "UZST": 360, "UZT": 300, "VUT": 660, "WADT": 480, "WAKT": 720, "WAST": 420, "WAT": 60, "WDT": 540, "WET": 0,
	"WETDST": 60, "WFT": 720, "WGST": -120, "WGT": -180, "XJT": 360, "YAPT": 600, "YEKST": 360,
}

// abbreviationZones names the zone that defines each abbreviation whose meaning has changed over time.
//
//nolint:misspell // Abbreviations are not words.
var abbreviationZones = map[string]string{
	"AMST": "Asia/Yerevan", "ANAST": "Asia/Anadyr", "ANAT": "Asia/Anadyr", "ARST": "America/Argentina/Buenos_Aires",
	"ART": "America/Argentina/Buenos_Aires", "AZST": "Asia/Baku", "AZT": "Asia/Baku", "CKT": "Pacific/Rarotonga",
	"CLT": "America/Santiago", "DAVT": "Antarctica/Davis", "EASST": "Pacific/Easter", "EAST": "Pacific/Easter",
	"FKST": "Atlantic/Stanley", "FKT": "Atlantic/Stanley", "GEST": "Asia/Tbilisi", "GET": "Asia/Tbilisi",
	"GYT": "America/Guyana", "IOT": "Indian/Chagos", "IRKST": "Asia/Irkutsk", "IRKT": "Asia/Irkutsk", "KGT": "Asia/Bishkek",
	"KOST": "Pacific/Kosrae", "KRAST": "Asia/Krasnoyarsk", "KRAT": "Asia/Krasnoyarsk", "LHDT": "Australia/Lord_Howe",
	"LINT": "Pacific/Kiritimati", "LKT": "Asia/Colombo", "MAGST": "Asia/Magadan", "MAGT": "Asia/Magadan",
	"MAWT": "Antarctica/Mawson", "MSK": "Europe/Moscow", "NOVST": "Asia/Novosibirsk", "NOVT": "Asia/Novosibirsk",
	"NUT": "Pacific/Niue", "OMSST": "Asia/Omsk", "OMST": "Asia/Omsk", "PETST": "Asia/Kamchatka", "PETT": "Asia/Kamchatka",
	"PYT": "America/Asuncion", "SGT": "Asia/Singapore", "TKT": "Pacific/Fakaofo", "TMT": "Asia/Ashgabat",
	"ULAT": "Asia/Ulaanbaatar", "VET": "America/Caracas", "VLAST": "Asia/Vladivostok", "VLAT": "Asia/Vladivostok",
	"VOLT": "Europe/Volgograd", "YAKST": "Asia/Yakutsk", "YAKT": "Asia/Yakutsk", "YEKT": "Asia/Yekaterinburg",
}

// lastTransitionYear bounds the search of a zone's history. Later years repeat its last rule.
const lastTransitionYear = 2040

// Zone is what a name in a literal or in AT TIME ZONE means in each period, in ascending order.
type Zone []zonePeriod

type zonePeriod struct {
	// start is ignored in the first period.
	start    time.Time
	location *time.Location
	// source is the zone whose history has the period.
	source *time.Location
}

// zoneHistories caches listAbbreviations for the zones of the time zone database, by name.
var zoneHistories sync.Map

// GetLocation returns the meaning of the zone at timestamp, which is a local time if isLocal, and otherwise UTC.
func (z Zone) GetLocation(timestamp int64, isLocal bool) *time.Location {
	for _, period := range slices.Backward(z[1:]) {
		instant := timestamp
		if isLocal {
			instant = ConvertToUTC(timestamp, period.source)
		}
		if !getTime(instant, time.UTC).Before(period.start) {
			return period.location
		}
	}
	return z[0].location
}

// GetWholeLocation returns the zone that an abbreviation with several meanings belongs to, and otherwise the only meaning.
func (z Zone) GetWholeLocation() *time.Location {
	if len(z) > 1 {
		return z[0].source
	}
	return z[0].location
}

// findAbbreviation returns nil for an unknown name. As in PostgreSQL 18, the abbreviations of
// sessionLocation take precedence, so CST is China Standard Time in Asia/Shanghai.
func findAbbreviation(name string, sessionLocation *time.Location) Zone {
	name = strings.ToUpper(name)
	if slices.Contains(universalAbbreviations, name) {
		return Zone{{location: time.UTC}}
	}
	if zone := listAbbreviations(sessionLocation)[name]; zone != nil {
		return zone
	}
	if minutes, isFixed := abbreviationOffsets[name]; isFixed {
		return Zone{{location: time.FixedZone("", minutes*60)}}
	}
	zoneName, isKnown := abbreviationZones[name]
	if !isKnown {
		return nil
	}
	location := findZone(zoneName)
	if zone := listAbbreviations(location)[name]; zone != nil {
		return zone
	}
	return Zone{{location: location}}
}

// MayBeSessionAbbreviation reports whether the meaning of a zone name can depend on the session's time zone.
func MayBeSessionAbbreviation(name string) bool {
	return name != "" && !strings.Contains(name, "/") && !slices.Contains(universalAbbreviations, strings.ToUpper(name))
}

// RedefinesZoneName reports whether a name that is valid in every session has another meaning under sessionLocation than
// under UTC. An empty name stands for all names.
func RedefinesZoneName(sessionLocation *time.Location, name string) bool {
	isRedefined := func(abbreviation string, zone Zone) bool {
		usual, err := LoadZone(abbreviation, nil)
		return err == nil && !slices.Contains(universalAbbreviations, abbreviation) && !slices.EqualFunc(zone, usual, haveSameMeaning)
	}
	abbreviations := listAbbreviations(sessionLocation)
	if name != "" {
		name = strings.ToUpper(name)
		return abbreviations[name] != nil && isRedefined(name, abbreviations[name])
	}
	for abbreviation, zone := range abbreviations {
		if isRedefined(abbreviation, zone) {
			return true
		}
	}
	return false
}

// haveSameMeaning compares a period of a session's abbreviation, which has a fixed offset, with a usual one.
func haveSameMeaning(period, usual zonePeriod) bool {
	start, end := getTime(0, usual.location).ZoneBounds()
	isFixed := start.IsZero() && end.IsZero()
	return isFixed && GetOffset(0, period.location) == GetOffset(0, usual.location) && (usual.source == nil || period.start.Equal(usual.start))
}

// listAbbreviations returns the meanings of all abbreviations that location has ever used.
func listAbbreviations(location *time.Location) map[string]Zone {
	if location == nil || location == time.UTC {
		return nil
	}
	if cached, isCached := zoneHistories.Load(location.String()); isCached {
		return cached.(map[string]Zone)
	}
	zones, isNamed := map[string]Zone{}, findNamedZone(location.String()) != nil
	for start := (time.Time{}).In(location); start.Year() <= lastTransitionYear; {
		name, offset := start.Zone()
		if !isNamed {
			// The name of a POSIX zone includes its offset.
			name = posixZonePattern.ReplaceAllString(name, "${letters}${quoted}")
		}
		name = strings.ToUpper(name)
		if periods := zones[name]; name != "" && (periods == nil || GetOffset(0, periods[len(periods)-1].location) != int64(offset)) {
			zones[name] = append(periods, zonePeriod{start, time.FixedZone("", offset), location})
		}
		_, end := start.ZoneBounds()
		if end.IsZero() {
			break
		}
		if !end.After(start) {
			// Under a recurring rule, ZoneBounds ends a leap year one day early.
			end = start.Add(24 * time.Hour)
		}
		start = end
	}
	if isNamed {
		zoneHistories.Store(location.String(), zones)
	}
	return zones
}
