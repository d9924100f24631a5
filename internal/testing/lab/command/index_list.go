package command

import (
	"fmt"
	"strconv"
	"strings"
)

// indexList is a flag value such as "0-9,20".
type indexList []int

func (l *indexList) Type() string { return "indexes" }

func (l *indexList) String() string { return strings.Trim(fmt.Sprint([]int(*l)), "[]") }

func (l *indexList) Set(text string) error {
	for element := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 16)
		last, lastErr := strconv.ParseUint(lastText, 10, 16)
		if firstErr != nil || lastErr != nil || last < first {
			return fmt.Errorf("%q is neither an index nor a range FIRST-LAST", element)
		}
		l.addRange(int(first), int(last))
	}
	return nil
}

func (l *indexList) addRange(first, last int) {
	for index := first; index <= last; index++ {
		*l = append(*l, index)
	}
}
