package table

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

var (
	timeOfDayPattern = regexp.MustCompile(`(?:^|[t ])(\d\d?):(\d\d?)(?::(\d\d?)(?:[.,]\d+)?)? ?(am|pm|z)?$`)
	dateFieldPattern = regexp.MustCompile(`\d+|[^\d\-/., 年月日]+`)
	isoDatePattern   = regexp.MustCompile(`^(\d{3,9})-(0?[1-9]|1[0-2])-(0?[1-9]|[12]\d|3[01])$`)
	// fieldOrders are the sequences of year, month and day that spreadsheets read and write.
	fieldOrders = strings.Fields("ym my md dm ymd dmy mdy")
	// serialEpoch is day 0 of a spreadsheet's date values.
	serialEpoch = time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)

	// weekdayNames lack "mar", which is a month too.
	weekdayNames = strings.Fields(`monday tuesday wednesday thursday friday saturday sunday mon tue tues wed thu thur thurs fri sat sun
		montag dienstag mittwoch donnerstag freitag samstag sonntag mo di mi do fr sa so
		lundi mardi mercredi jeudi vendredi samedi dimanche lun mer jeu ven sam dim
		lunes martes miércoles jueves viernes sábado domingo mié jue vie sáb dom
		lunedì martedì mercoledì giovedì venerdì sabato domenica gio sab
		maandag dinsdag woensdag donderdag vrijdag zaterdag zondag ma wo vr za zo`)
	// fractionalTimePattern captures what precedes a time, and its hours, minutes, seconds, fraction and suffix.
	fractionalTimePattern = regexp.MustCompile(`^(|-|.*[t ])(?:(\d{1,9}):)?(\d{1,9}):(\d\d?)[.,](\d+)( ?(?:am|pm|z))?$`)

	monthsByName = indexMonthNames(
		"january januar jänner janvier enero gennaio janeiro januari sty янв",
		"february februar février févr febrero febbraio fevereiro februari lut фев",
		"march märz mrz mars marzo março maart mrt мар",
		"april avril abril aprile kwi апр",
		"may mai mayo maggio maio mei maj май",
		"june juni juin junio giugno junho cze июн",
		"july juli juillet juil julio luglio julho lip июл",
		"august août agosto augustus augusti sie авг",
		"september sept septembre septiembre settembre setembro wrz сен",
		"october oktober octobre octubre ottobre outubro paź окт",
		"november novembre noviembre novembro lis ноя",
		"december dezember décembre diciembre dicembre dezembro gru дек")
)

// indexMonthNames maps the names of each month, and their first three and four letters, to its number.
func indexMonthNames(namesByMonth ...string) map[string]int {
	months := map[string]int{}
	for index, names := range namesByMonth {
		for name := range strings.FieldsSeq(names) {
			letters := []rune(name)
			for _, length := range []int{3, 4, len(letters)} {
				months[string(letters[:min(length, len(letters))])] = index + 1
			}
		}
	}
	return months
}

// The values of dateField.form.
const (
	formShortNumber = "N"
	formYear        = "Y"
	formMonthName   = "M"
)

type dateField struct {
	value int
	form  string
}

// addDateKeys adds each date or time that the lower-case text may mean. IDs of one layout, such as
// 01/02/2027 and 02/01/2027, have the same order of fields, so they match only if all fields are equal.
func (k *idKeys) addDateKeys(text string) {
	k.addISODateKey(text)
	text, weekday := cutWeekday(k.addFractionKeys(text))
	dateText, minutes, seconds, hasTime := cutTimeOfDay(text)
	timeLayout := digitGroupPattern.ReplaceAllString(text[len(dateText):], "0")
	if dateText == "" && hasTime {
		k.addKey(aliasSpelling, fmt.Sprint("time ", minutes, seconds), timeLayout)
		k.addKey(aliasSpelling, "fields "+trimLeadingZeros(text), "")
		return
	}
	fields, layout := parseDateFields(dateText, k.isPaid)
	layout += timeLayout
	if weekday != "" {
		layout += " weekday"
	}
	const minutesPerDay = 24 * 60
	excessDays := minutes / minutesPerDay
	if minutes %= minutesPerDay; excessDays > 0 {
		layout += " overflow"
	}
	keyCount := len(k.keys)
	for _, order := range fieldOrders {
		date, isValid := assignDateFields(fields, order)
		if !isValid {
			continue
		}
		date = date.AddDate(0, 0, excessDays)
		// A spreadsheet's default format omits the seconds, and it adds the current year to a date without one.
		dayKey := fmt.Sprint("day ", date.Month(), date.Day(), minutes)
		if !strings.Contains(order, "y") {
			k.addKey(aliasSpelling, dayKey, layout)
			k.addLossyKey(aliasSpelling, dayKey, layout, false)
			continue
		}
		k.addKey(aliasSpelling, fmt.Sprint(dayKey, " ", date.Year()%100), layout)
		if k.addLossyKey(aliasSpelling, dayKey, layout, true); minutes == 0 {
			const secondsPerDay = 24 * 60 * 60
			k.addKey(aliasSpelling, formatNumberKey(big.NewRat(date.Unix()-serialEpoch.Unix(), secondsPerDay)), layout)
		}
	}
	if len(k.keys) > keyCount {
		k.addKey(aliasSpelling, fmt.Sprint("fields ", weekday, layout, fields, trimLeadingZeros(text[len(dateText):])), "")
	}
}

// addISODateKey covers a date with any year, such as 815-5-6, which a spreadsheet saves as 0815-05-06.
func (k *idKeys) addISODateKey(text string) {
	const yearModulus = 1 << 16 // LibreOffice stores a year in 16 bits.
	match := isoDatePattern.FindStringSubmatch(text)
	if match == nil {
		return
	}
	year, _ := strconv.Atoi(match[1]) // The pattern admits only 9 digits.
	if saved := fmt.Sprintf("%04d-%02s-%02s", year%yearModulus, match[2], match[3]); k.isPaid || saved == text {
		k.addKey(aliasSpelling, "iso "+saved, "")
	}
}

// cutWeekday removes the name of a weekday from text.
func cutWeekday(text string) (rest, weekday string) {
	words := strings.Fields(text)
	for index, word := range words {
		if word = strings.TrimRight(word, ".,"); slices.Contains(weekdayNames, word) {
			return strings.Join(slices.Delete(words, index, index+1), " "), word
		}
	}
	return text, ""
}

// addFractionKeys adds the keys of a time with a fraction of a second, which a spreadsheet pads with zeros,
// or rounds and shows without its date and hours. It returns text with the hours that such a time may omit.
func (k *idKeys) addFractionKeys(text string) string {
	match := fractionalTimePattern.FindStringSubmatch(text)
	if match == nil {
		return text
	}
	prefix, hours, minutes, seconds, fraction, suffix := match[1], match[2], match[3], match[4], match[5], match[6]
	whole := prefix + cmp.Or(hours, "0") + ":" + minutes + ":" + seconds
	k.addKey(aliasSpelling, "fraction "+trimLeadingZeros(whole)+"."+strings.TrimRight(fraction, "0")+suffix, "")
	// The pattern admits only digits.
	hourCount, _ := strconv.Atoi(hours)
	minuteCount, _ := strconv.Atoi(minutes)
	value, _ := new(big.Rat).SetString(seconds + "." + fraction)
	value.Add(value, big.NewRat(int64(minuteCount%60*60), 1))
	const maxShownDecimals = 3
	for decimals := 1; decimals <= maxShownDecimals; decimals++ {
		rounded := value.FloatString(decimals)
		for shownHours, isShown := range map[string]bool{"none": hours == "", strconv.Itoa(hourCount): hours != ""} {
			key := "rounded " + shownHours + " " + rounded
			if k.addLossyKey(aliasSpelling, key, "", true); isShown && decimals == len(fraction) && len(prefix) <= 1 {
				k.addLossyKey(aliasSpelling, key, "", false)
			}
		}
	}
	return whole + "." + fraction + suffix
}

func trimLeadingZeros(text string) string {
	return digitGroupPattern.ReplaceAllStringFunc(text, func(number string) string { return strings.TrimLeft(number, "0") })
}

// cutTimeOfDay removes a time from the end of text. minutes count from midnight.
func cutTimeOfDay(text string) (date string, minutes, seconds int, hasTime bool) {
	match := timeOfDayPattern.FindStringSubmatch(text)
	if match == nil {
		return text, 0, 0, false
	}
	date = strings.TrimSuffix(text, match[0])
	// The pattern admits only digits, and omitted seconds are 0.
	hour, _ := strconv.Atoi(match[1])
	minute, _ := strconv.Atoi(match[2])
	seconds, _ = strconv.Atoi(match[3])
	switch match[4] {
	case "am":
		hour %= 12
	case "pm":
		hour = hour%12 + 12
	}
	return date, hour*60 + minute, seconds, true
}

// parseDateFields returns no fields unless text has only numbers, month names and separators.
// The layout has the separators and the form of each field. With acceptsAnyYear, a year beside a month name, or
// beside a month and a day, can have 3 to 5 digits. A spreadsheet reads such a year.
func parseDateFields(text string, acceptsAnyYear bool) (fields []dateField, layout string) {
	const fullDateFieldCount, maxYearDigits = 3, 5
	isValid, hasMonthName := true, strings.ContainsFunc(text, unicode.IsLetter)
	acceptsAnyYear = acceptsAnyYear && (hasMonthName || len(dateFieldPattern.FindAllString(text, -1)) == fullDateFieldCount)
	layout = dateFieldPattern.ReplaceAllStringFunc(text, func(token string) string {
		field := dateField{monthsByName[token], formMonthName}
		if number, err := strconv.Atoi(token); err == nil && len(token) <= 2 {
			field = dateField{number, formShortNumber}
		} else if err == nil && len(token) == 4 && (number >= serialEpoch.Year() || hasMonthName) {
			field = dateField{number, formYear}
		} else if err == nil && acceptsAnyYear && len(token) <= maxYearDigits {
			field = dateField{number, formYear}
		} else if field.value == 0 {
			isValid = false
		}
		fields = append(fields, field)
		return field.form
	})
	if !isValid {
		return nil, ""
	}
	return fields, layout
}

// assignDateFields returns the date that fields mean in order. It is in a leap year if order has no year.
func assignDateFields(fields []dateField, order string) (date time.Time, isValid bool) {
	if len(fields) != len(order) {
		return date, false
	}
	const century = 2000
	year, month, day := century, 0, 1
	for index, field := range fields {
		switch role := order[index]; {
		case role == 'y' && field.form == formYear:
			year = field.value
		case role == 'y' && field.form == formShortNumber:
			year = century + field.value
		case role == 'm' && field.form != formYear:
			month = field.value
		case role == 'd' && field.form == formShortNumber:
			day = field.value
		default:
			return date, false
		}
	}
	date = time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	return date, int(date.Month()) == month && date.Day() == day
}
