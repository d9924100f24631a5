package paycmd

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/htmlindex"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// paymentFile holds the flags that select and interpret a payment file.
type paymentFile struct {
	path, sourceAccount, directoryPath, controlTotal, confirmationPath string
	options                                                            payment.Options
	// confirmedIDs are read by readPayments.
	confirmedIDs map[string]bool
}

// AddFlags adds and returns the flags that interpret the file.
func (f *paymentFile) addFlags(command *cobra.Command) *pflag.FlagSet {
	group, options := new(cobra.Command), &f.options
	flags := group.Flags()
	flags.StringVar(&f.directoryPath, "directory", "",
		"CSV `FILE` of identifier,account,bank that maps accounts and banks")
	flags.StringVar(&f.controlTotal, "control-total", "", "refuse the file unless its amounts add up to `AMOUNT`")
	app.AddCurrencyFlag(group, &options.Currency)
	flags.StringSliceVar(&options.IgnoredColumns, "ignore-column", nil, "`NAME` of a column that does not affect the payments "+app.RepeatableUsage)
	flags.StringVar(&options.Sheet, "sheet", "", "`NAME` of the workbook's sheet with the payments")
	flags.Func("encoding", "`NAME` of the CSV's encoding, such as windows-1252 or shift_jis (default utf-8)", func(name string) (err error) {
		if options.Encoding, err = htmlindex.Get(name); err != nil {
			return errors.New("expected an encoding such as windows-1252, iso-8859-15, shift_jis or utf-16le")
		}
		return nil
	})
	app.AddChoiceFlag(group, &options.DecimalSeparator, "decimal-separator", "`CHARACTER` that resolves amounts such as 1,234", ".", ",")
	app.AddChoiceFlag(group, &options.AmountUnit, "amount-unit", "`UNIT` of amounts such as 0000056789", table.UnitMajor, table.UnitMinor)
	app.AddConfirmationFlag(group, &f.confirmationPath)
	command.Flags().AddFlagSet(flags)
	return flags
}

// readPayments returns what payment.Read returns.
func (f *paymentFile) readPayments(genesis *types.Genesis, member string) (*payment.File, error) {
	options := f.options
	options.Decimals, options.Now, options.ComparesContent = genesis.Decimals, time.Now(), true
	var currencyErr, sourceErr, totalErr, directoryErr, confirmationErr error
	options.Currency, currencyErr = app.ResolveCurrency(options.Currency, genesis)
	options.IsSourceStated, options.IsCurrencyFixed = f.sourceAccount != "", genesis.Currency != ""
	options.Source, sourceErr = app.ParseSourceAccount(f.sourceAccount, member)
	if f.controlTotal != "" {
		options.ControlTotal, totalErr = app.ParsePositiveAmount("--control-total", f.controlTotal, genesis)
	}
	if f.directoryPath != "" {
		options.Directory, directoryErr = app.ReadStream(f.directoryPath, table.ReadDirectory)
	}
	f.confirmedIDs, confirmationErr = app.ReadConfirmedIDs(f.confirmationPath)
	if err := cmp.Or(currencyErr, sourceErr, totalErr, directoryErr, confirmationErr); err != nil {
		return nil, err
	}
	return app.ReadStream(app.ResolveInput(f.path), func(input io.Reader) (*payment.File, error) { return payment.Read(input, options) })
}
