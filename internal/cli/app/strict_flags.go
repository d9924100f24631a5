package app

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Phrases in a flag's usage that relax strictValue, so that the help states each exception.
const (
	RepeatableUsage = "(repeatable)"
	MayBeEmptyUsage = "(may be empty)"
)

// strictValue refuses an empty value, with which a script's unset variable would
// select the flag's default, and a second value that would replace the first.
type strictValue struct {
	pflag.Value
	flag         *pflag.Flag
	previousText string
}

func (v *strictValue) Set(text string) error {
	_, isList := v.Value.(pflag.SliceValue)
	isRepeatable := isList || strings.Contains(v.flag.Usage, RepeatableUsage)
	switch {
	case isBlank(text) && !strings.Contains(v.flag.Usage, MayBeEmptyUsage):
		return errors.New("the value is empty: pass a value, or omit the flag")
	case isList && slices.ContainsFunc(strings.Split(text, ","), isBlank):
		return errors.New("an element of the list is empty")
	case strings.Contains(v.Type(), "int") && slices.ContainsFunc(strings.Split(text, ","), hasLeadingZero):
		return errors.New("expected a decimal integer without leading zeros") // pflag reads 010 as 8.
	case v.flag.Changed && !isRepeatable && text != v.previousText:
		return fmt.Errorf("the flag is repeated, and already has the value %q", v.previousText)
	}
	v.previousText = text
	return v.Value.Set(text)
}

func hasLeadingZero(text string) bool { return len(text) > 1 && text[0] == '0' }

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// MakeFlagsStrict applies strictValue to every flag of command and its descendants.
func MakeFlagsStrict(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		flag.Value = &strictValue{Value: flag.Value, flag: flag}
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // pflag omits these defaults from the help only for its own types.
		}
	})
	for _, child := range command.Commands() {
		MakeFlagsStrict(child)
	}
}
