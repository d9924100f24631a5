package main

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"marlowe.example/marrow/types"
)

type inboxEvent struct {
	paymentFields
	Type, Cursor, Message string
	Original              *struct{ Member, ID string }
	Details               map[string]string
}

type inboxPage struct {
	Events     []inboxEvent
	NextCursor string `json:"next_cursor"`
}

func (e *inboxEvent) isFromHub() bool { return strings.HasPrefix(e.Details["Cdtr/Nm"], customerMarker) }

// quoteMessage returns the reference to the event's pacs.008.
func (e *inboxEvent) quoteMessage() string {
	_, rest, _ := strings.Cut(e.Message, "<MsgId>")
	messageID, _, _ := strings.Cut(rest, "<")
	return "<OrgnlGrpInf><OrgnlMsgId>" + messageID + "</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
}

// parseCursor returns the position of the last event that cursor excludes.
func parseCursor(cursor string) (height uint64, index uint32) {
	position, _, _ := strings.Cut(cursor, "~")
	heightText, indexText, hasIndex := strings.Cut(position, ":")
	height, _ = strconv.ParseUint(heightText, 10, 64) // The empty cursor precedes block 1.
	if parsed, _ := strconv.ParseUint(indexText, 10, 32); hasIndex {
		return height, uint32(parsed)
	}
	return height, math.MaxUint32 - 1
}

// followInbox reads from cursor on, each page from either gateway, until it has passed the end of the load.
func (h *hub) followInbox(cursor string, answersEvents bool) {
	var answers sync.WaitGroup
	defer answers.Wait()
	var endHeight uint64
	var lastError *exchange
	for progressTime := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		height, _ := parseCursor(cursor)
		if !isStopping.Load() {
			endHeight, progressTime = tipHeight.Load(), time.Now()
		} else if height > endHeight {
			addCount("inboxes read to the end", 1)
			return
		} else if time.Since(progressTime) > 90*time.Second {
			reportViolation("inbox stalls", lastError, "%s at %q, expected height %d: %+v", h.name, cursor, endHeight, lastError)
			return
		}
		query := fmt.Sprintf("?wait=1s&limit=%d&format=%s", pickRandom([]int{1 + rand.IntN(20), 300, 1000}), pickRandom([]string{"json", "iso20022"}))
		e := h.sendGatewayRequest("/v1/inbox"+query+"&cursor="+url.QueryEscape(cursor), "")
		page := decodeAnswer[inboxPage](e)
		if page == nil {
			if lastError = e; e.Status >= 400 && e.Status < 500 && e.Status != 429 && !isRelayedLie(e) {
				reportViolation("inbox refusal", e, "%s", e.Answer)
			}
			continue
		}
		if len(page.Events) > 1 && drawPercent(10) {
			// The hub has stored only a part of the page.
			page.Events = page.Events[:1+rand.IntN(len(page.Events)-1)]
			page.NextCursor = page.Events[len(page.Events)-1].Cursor
		}
		if cursor != "latest" {
			h.checkInboxPage(e, cursor, page)
		}
		if page.NextCursor != cursor {
			cursor, progressTime = page.NextCursor, time.Now()
		}
		for index := 0; index < len(page.Events) && answersEvents; index++ {
			answers.Go(func() { h.answerEvent(&page.Events[index]) })
		}
	}
}

func (h *hub) answerEvent(event *inboxEvent) {
	switch isSelected := event.isFromHub() || drawPercent(2); {
	case event.Type == "hold" && isSelected:
		h.answerHold(event)
	case event.Status == "settled" && event.To.Member == h.name && event.Original == nil && isSelected && drawPercent(15):
		h.returnPayment(event)
	case event.Type == "recall" && event.Original != nil:
		path := "/v1/payments/" + event.Original.Member + "/" + url.PathEscape(event.Original.ID) + "/refuse-recall"
		h.sendUntilDecided(path, `{"reason":"LEGL"}`, func(e *exchange) { checkActionAnswer(e, h.name) })
	}
}

// isOptionalMessage reports whether e is a message that precedes its subject. A gateway omits it once that ID has
// an outcome that contradicts it.
func isOptionalMessage(e *entry) bool {
	if !isMessage(&e.item.Transfer) {
		return false
	}
	subject, isConsistent := findSubject(e)
	return subject == nil || (subject.height > e.height && !isConsistent)
}

// findSubject returns the outcome that the message e cites, and whether it is that of a payment between its members.
func findSubject(e *entry) (subject *firstOutcome, isConsistent bool) {
	payer, payee := e.from.Member, e.to.Member
	if e.item.Kind == types.ItemRecallRefusal {
		payer, payee = payee, payer
	}
	subject = firstOutcomes[payer+" "+e.memo]
	return subject, subject != nil && subject.item != nil && isPayment(&subject.item.Transfer) && subject.item.To.Member == payee
}

// classifyEvent returns the type that e has in the inbox of member, or "" if the inbox omits it.
func classifyEvent(e *entry, member string) string {
	if e.item == nil || (e.from.Member != member && e.to.Member != member) {
		return ""
	}
	isIncoming, kind := e.to.Member == member, e.item.Kind
	switch isLater := e.getLater() != nil; {
	case isLater && isIncoming && kind == types.ItemQueued && e.code == codeSettled:
		return "payment"
	case isLater && (kind == types.ItemHold || e.from.Member == member):
		return "status"
	case isLater || !isIncoming || e.code == codeQueued:
		return ""
	case e.code == codeReserved:
		return "hold"
	case isMessage(&e.item.Transfer):
		if _, isConsistent := findSubject(e); !isConsistent && !isOptionalMessage(e) {
			return ""
		}
		return kind.String()
	case isGatewayKey(e.item.key) && returnMemoPattern.MatchString(e.memo):
		return "return"
	}
	return "payment"
}

// checkInboxPage requires exactly the events after cursor, through the page's next cursor.
func (h *hub) checkInboxPage(e *exchange, cursor string, page *inboxPage) {
	startHeight, startIndex := parseCursor(cursor)
	endHeight, endIndex := parseCursor(page.NextCursor)
	addCount("checked inbox event", len(page.Events))
	deferCheck("inbox page", max(startHeight, endHeight), func() {
		start, end := findEntry(events, startHeight, startIndex+1), findEntry(events, endHeight, endIndex+1)
		if end < start {
			reportViolation("inbox repeat", e, "the cursor %q precedes %q", page.NextCursor, cursor)
			return
		}
		remaining := page.Events
		for index := start; index < end; index++ {
			expected := &events[index]
			expectedType := classifyEvent(expected, h.name)
			isNext := expectedType != "" && len(remaining) > 0 && remaining[0].Type == expectedType && h.isSameInboxEvent(&remaining[0], expected)
			if expectedType == "" || (!isNext && isOptionalMessage(expected)) {
				continue
			} else if !isNext {
				reportViolation("inbox event", e, "expected the %s %+v, got %+v", expectedType, *expected, remaining[:min(1, len(remaining))])
				return
			}
			addCount("inbox "+expectedType, 1)
			remaining = remaining[1:]
		}
		if len(remaining) > 0 {
			reportViolation("inbox repeat", e, "%+v", remaining[0])
		}
	})
}

func (h *hub) isSameInboxEvent(actual *inboxEvent, expected *entry) bool {
	height, index := parseCursor(actual.Cursor)
	isRight := height == expected.height && index == expected.index && actual.Height == height && actual.Status == expected.code.Status() &&
		actual.Member == expected.from.Member && actual.ID == expected.id && actual.From == expected.from && actual.To == expected.to &&
		parseAmount(actual.Amount) == expected.amount && (actual.Type == "return" || actual.ReasonCode == expected.getTerms().ReasonCode.String())
	// A gateway may encrypt to the keys of a proof that is a few blocks old.
	if keyHeight := h.decryptionHeight.Load(); keyHeight != 0 && expected.item.height > keyHeight+200 && expected.item.Details != "" &&
		isGatewayKey(expected.item.key) {
		addCount("checked details", 1)
		isRight = isRight && actual.Details["Cdtr/Nm"] == formatCustomer(expected.amount)
	}
	return isRight && (actual.Message == "" || isSameMessage(actual))
}

// isSameMessage requires well-formed XML of the event's type, with its amount or status.
func isSameMessage(event *inboxEvent) bool {
	decoder := xml.NewDecoder(strings.NewReader(event.Message))
	for {
		if _, err := decoder.Token(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return false
		}
	}
	expectedTexts := map[string][]string{
		"payment":        {"xsd:pacs.008", ">" + event.Amount + "</IntrBkSttlmAmt>"},
		"hold":           {"xsd:pacs.008", ">" + event.Amount + "</IntrBkSttlmAmt>", "<RjctTm>"},
		"status":         {"xsd:pacs.002", map[bool]string{true: "<TxSts>ACSC<", false: "<TxSts>RJCT<"}[event.Status == "settled"]},
		"return":         {"xsd:pacs.004", ">" + event.Amount + "</RtrdIntrBkSttlmAmt>"},
		"recall":         {"xsd:camt.056"},
		"recall_refusal": {"xsd:camt.029"},
	}[event.Type]
	return !slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(event.Message, text) }) &&
		(event.Type != "payment" || !strings.Contains(event.Message, "<RjctTm>"))
}
