package gateway

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/types"
)

const (
	accountUsage = "One of the member's accounts, such as acme/1. The default is all."
	// unprovenHeader names each balance of an ISO 20022 statement that is too old for a proof.
	unprovenHeader = "Marrow-Unproven"
	// statementBufferBytes is how much of a statement an error can still replace.
	statementBufferBytes = 64 << 10
)

// Statement describes the JSON response of GET /v1/statement.
type Statement struct {
	statement.Opening
	Entries []statement.Entry `json:"entries"`
	statement.Closing
}

func (g *Gateway) requireCurrency() error {
	if g.config.Currency == "" {
		return newInvalidRequest("ISO 20022 needs a currency, but the genesis names none: start the gateway with --currency")
	}
	return nil
}

func (g *Gateway) parseSelector(r *api.Request) (types.AccountSelector, error) {
	text := r.Query.Get("account")
	if text == "" {
		return types.SelectMember(g.member), nil
	}
	account, err := types.ParseAccount(text)
	if err != nil || account.Member != g.member {
		return types.AccountSelector{}, newInvalidRequest("query parameter account is %.64q, expected one such as %s/0", text, g.member)
	}
	return types.SelectAccount(account), nil
}

func (g *Gateway) parsePeriod(r *api.Request) (from, to time.Time, err error) {
	period := statement.PeriodText{Day: r.Query.Get("day"), From: r.Query.Get("from"), To: r.Query.Get("to")}
	if period.Day != "" && period.From+period.To != "" {
		return from, to, newInvalidRequest("the query has day and also from or to, expected only one form")
	}
	from, to, err = period.ParseRange(g.config.TimeZone)
	return from, to, markInvalid(err)
}

func (g *Gateway) newStatementOptions(format string) iso20022.StatementOptions {
	return iso20022.StatementOptions{
		Kind: iso20022.Kind(format), GenesisHash: g.config.Genesis.Hash(), Decimals: g.config.Genesis.Decimals,
		Currency: g.config.Currency, TimeZone: g.config.TimeZone,
	}
}

func (g *Gateway) handleBalances(w http.ResponseWriter, r *api.Request) error {
	selector, selectorErr := g.parseSelector(r)
	format, err := parseChoice(r, "format", formatJSON, string(iso20022.KindAccountReport))
	if err = cmp.Or(selectorErr, err); err == nil && format != formatJSON {
		err = g.requireCurrency()
	}
	if err != nil {
		return err
	}
	ctx, cancel := g.limitDuration(r.Context())
	defer cancel()
	var list *BalanceList
	err = g.config.Client.ReadCurrent(ctx, func() (isConclusive bool, err error) {
		list, err = g.readBalances(ctx, selector)
		return true, err
	})
	if err != nil {
		return err
	} else if format == formatJSON {
		return writeJSON(w, http.StatusOK, list)
	}
	options := g.newStatementOptions(format)
	options.Selector = selector
	return writeDocument(w, http.StatusOK, mediaTypeXML, func(output io.Writer) error { return writeBalanceReport(output, options, list) })
}

// readBalances returns only balances that a state root proves.
func (g *Gateway) readBalances(ctx context.Context, selector types.AccountSelector) (*BalanceList, error) {
	var balances *client.MemberBalances
	if selector.IsWildcard {
		var err error
		if balances, err = g.config.Client.GetMemberBalances(ctx, g.member, nil); err != nil {
			return nil, err
		}
	} else if one, err := g.config.Client.GetBalance(ctx, selector.Account()); err != nil {
		return nil, err
	} else {
		balances = &client.MemberBalances{AtBlock: one.AtBlock, Balances: []string{one.Balance}, Reserved: []string{one.Reserved}, IsProven: one.IsProven}
	}
	if !balances.IsProven || len(balances.Reserved) != len(balances.Balances) {
		return nil, client.NewProblem(client.CodeNotReady, "no node proves the balances at height %d", balances.Height)
	}
	list := &BalanceList{AtBlock: balances.AtBlock, Balances: make([]AccountBalance, len(balances.Balances))}
	for offset, balance := range balances.Balances {
		available, err := apitypes.ComputeAvailable(balance, balances.Reserved[offset])
		if err != nil {
			return nil, err
		}
		account := types.Account{Member: g.member, Number: selector.Number + uint32(offset)}
		list.Balances[offset] = AccountBalance{account, balance, balances.Reserved[offset], available}
	}
	return list, nil
}

func writeBalanceReport(output io.Writer, options iso20022.StatementOptions, list *BalanceList) error {
	report, err := iso20022.NewStatement(options)
	if err != nil {
		return err
	}
	defer report.Close()
	for _, account := range list.Balances {
		balance, balanceErr := types.ParseAmount(account.Balance, options.Decimals)
		available, err := types.ParseAmount(account.Available, options.Decimals)
		if err = cmp.Or(balanceErr, err); err != nil {
			return err
		}
		report.OpenAccount(account.Account.Number, balance)
		report.SetAvailableBalance(account.Account.Number, available)
	}
	instant := list.BlockTime.Add(time.Millisecond)
	return report.WriteMessage(output, iso20022.Period{From: instant, To: instant, OpeningHeight: list.Height, ClosingHeight: list.Height})
}

func (g *Gateway) handleStatement(w http.ResponseWriter, r *api.Request) error {
	query := statement.Query{Client: g.config.Client, HasDetails: true}
	var selectorErr, periodErr error
	query.Selector, selectorErr = g.parseSelector(r)
	if query.From, query.To, periodErr = g.parsePeriod(r); query.From.IsZero() && query.To.IsZero() && r.Query.Get("from") == "" && periodErr == nil {
		today := time.Now().In(g.config.TimeZone).Format(time.DateOnly)
		query.From, query.To, periodErr = statement.PeriodText{Day: today}.ParseRange(g.config.TimeZone)
	}
	format, err := parseChoice(r, "format", formatJSON,
		string(iso20022.KindAccountReport), string(iso20022.KindStatement), string(iso20022.KindNotification))
	if err = cmp.Or(selectorErr, periodErr, err); err == nil && format != formatJSON {
		err = g.requireCurrency()
	}
	if err != nil {
		return err
	}
	// A statement can be of any length, so the timeout restarts with each entry.
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	timer := time.AfterFunc(g.config.Timeout, cancel)
	defer timer.Stop()
	restartTimer := func() { timer.Reset(g.config.Timeout) }
	query.PauseTimeout = func() func() {
		timer.Stop()
		return restartTimer
	}
	response := &streamedResponse{writer: w, mediaType: mediaTypeJSON}
	output := bufio.NewWriterSize(response, statementBufferBytes)
	if query.ReportUnproven = func(string) {}; format == formatJSON {
		err = query.WriteStatement(ctx, &statement.JSON{Details: g.newDetailsReader()}, output)
	} else {
		response.mediaType, query.ReportUnproven = mediaTypeXML, func(subject string) { w.Header().Add(unprovenHeader, subject) }
		err = query.WriteCamt(ctx, g.config.Genesis, g.newStatementOptions(format), g.newDetailsReader(), output)
	}
	if err == nil {
		err = output.Flush()
	}
	if err != nil && response.hasStarted {
		g.metrics.countProblem(convertError(err).Code)
		panic(http.ErrAbortHandler) // The hub must not take a truncated statement for a whole one.
	}
	return err
}

// streamedResponse sends its headers with its first bytes.
type streamedResponse struct {
	writer     http.ResponseWriter
	mediaType  string
	hasStarted bool
}

func (s *streamedResponse) Write(data []byte) (int, error) {
	if !s.hasStarted {
		s.hasStarted = true
		s.writer.Header().Set("Content-Type", s.mediaType)
	}
	// A statement can outlast the server's deadline. This fails only for a closed connection, which Write reports.
	_ = http.NewResponseController(s.writer).SetWriteDeadline(time.Now().Add(DefaultTimeout))
	return s.writer.Write(data)
}
