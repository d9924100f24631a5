package iso20022

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const bankNameSuffix = "/FinInstnId/Nm"

// Party is the debtor or the creditor of a payment. A bank has a list of identifiers: a BIC,
// SYSTEM:ID for a member of a clearing system, LEI:ID or OTHR:ID.
type Party struct {
	// Role is "debtor" or "creditor".
	Role string
	Name string
	IBAN string
	// AccountNumber is unique only at Bank. Its branch, issuer and scheme precede it, each with a colon.
	AccountNumber string
	// UnqualifiedNumber is Othr/Id alone.
	UnqualifiedNumber string
	// taggedNumber is AccountNumber, unless Othr/Id is NotProvided and a proxy replaces it.
	taggedNumber string
	// Bank holds the account. Its one identifier is NotProvided if the message names no bank.
	Bank []string
	// AgentElement, unless empty, is the element that makes the bank Agent settle for the party.
	AgentElement string
	Agent        []string
}

func (f fields) listBankIdentifiers(paths *agentPaths) []string {
	identifiers := f.listValues(paths.bic, paths.bicfi)
	system := cmp.Or(f[paths.systemCode], f[paths.systemName], "MMBID")
	for _, pair := range [][2]string{{system, paths.memberID}, {"LEI", paths.lei}, {"OTHR", paths.otherID}} {
		if id := f[pair[1]]; id != "" && id != NotProvided {
			identifiers = append(identifiers, pair[0]+":"+id)
		}
	}
	return identifiers
}

func (f fields) parseParty(paths *partyPaths) (Party, error) {
	party := Party{Role: paths.role, IBAN: f[paths.iban], Bank: f.listBankIdentifiers(&paths.bank)}
	party.Name = f[paths.element+"/Nm"]
	if len(party.Bank) == 0 && f[paths.bank.element+bankNameSuffix] == "" {
		party.Bank = []string{NotProvided}
	}
	if number := f[paths.number]; number != "" {
		qualifiers := f.listValues(paths.bank.branchID, paths.issuer, paths.schemeCode, paths.schemeName)
		// BBAN is the scheme of an ordinary account number.
		qualifiers = slices.DeleteFunc(qualifiers, func(qualifier string) bool { return qualifier == "BBAN" })
		if party.AccountNumber = strings.Join(append(qualifiers, number), ":"); party.IBAN != "" {
			return party, fmt.Errorf("the %s has both %s and %s", paths.role, paths.iban, paths.number)
		}
	}
	party.UnqualifiedNumber, party.taggedNumber = f[paths.number], party.AccountNumber
	// Since version 2019 of the messages, an account with a proxy must have an Id too.
	if proxy := f[paths.proxy]; proxy != "" && !party.hasAccount() {
		party.AccountNumber = "PRXY:" + proxy
		party.taggedNumber = cmp.Or(party.taggedNumber, party.AccountNumber)
	}
	for index := range paths.agents {
		if agent := &paths.agents[index]; f.hasElement(agent.element) {
			if party.AgentElement, party.Agent = agent.element, f.listBankIdentifiers(agent); len(party.Agent) == 0 {
				return party, fmt.Errorf("the element %s has no BIC, clearing member ID, LEI or Othr/Id", agent.element)
			}
			break
		}
	}
	return party, nil
}

// checkIdentified fails if no directory can have a row for p.
func (p *Party) checkIdentified() error {
	if p.IBAN != "" || len(p.Agent) > 0 || (len(p.Bank) > 0 && (p.AccountNumber != "" || p.Bank[0] != NotProvided)) {
		return nil
	}
	return fmt.Errorf("the %s has no IBAN, and its bank has no identifier", p.Role)
}

// formatAccount returns the account with its scope.
func (p *Party) formatAccount() string {
	if p.IBAN != "" {
		return p.IBAN
	}
	return p.taggedNumber + "@" + strings.Join(p.Bank, ",")
}
