package testnet

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"

	"marlowe.example/marrow/internal/testing/prerequisite"
)

// UbinPayment is a payment between the banks with two indexes.
type UbinPayment struct {
	Payer, Payee int
	Amount       uint64
}

// UbinVector has Project Ubin's gridlocked payments in order of arrival, and the published result for each bank.
type UbinVector struct {
	Payments        []UbinPayment
	OpeningBalances []uint64 `json:"opening_balances"`
	FinalBalances   []uint64 `json:"expected_final_balances"`
	SettledCounts   []int    `json:"expected_settled_count_by_payer"`
}

// ReadUbinVector skips the test t if the vectors are absent.
func ReadUbinVector(t prerequisite.Test) (vector UbinVector) {
	directory := os.Getenv("MARROW_VECTORS_DIR")
	if directory == "" {
		prerequisite.Skipf(t, "MARROW_VECTORS_DIR is unset")
	}
	readFile := func(suffix string) []byte {
		return Must(os.ReadFile(filepath.Join(directory, "ubin", "ubin-4-banks-5000-"+suffix)))
	}
	Must(0, json.Unmarshal(readFile("expected.json"), &vector))
	for _, row := range Must(csv.NewReader(bytes.NewReader(readFile("payments.csv"))).ReadAll())[1:] {
		vector.Payments = append(vector.Payments, UbinPayment{
			Payer: Must(strconv.Atoi(row[0])), Payee: Must(strconv.Atoi(row[1])), Amount: Must(strconv.ParseUint(row[2], 10, 64)),
		})
	}
	return vector
}
