package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newTestSigner(beforeSign func([]byte) error) *monitoredSigner {
	return newMonitoredSigner(controlledSigner{testnet.Must(types.GenerateKey()), beforeSign}, slog.New(slog.DiscardHandler))
}

func TestSlowTokenGetsLargerBatches(t *testing.T) {
	const signDuration, paymentInterval, paymentCount = 100 * time.Millisecond, 20 * time.Millisecond, 500
	synctest.Test(t, func(t *testing.T) {
		session := make(chan struct{}, 1)
		signer := newTestSigner(func([]byte) error {
			session <- struct{}{}
			time.Sleep(signDuration)
			<-session
			return nil
		})
		b := &batcher[int, int]{
			getDelay: func() time.Duration { return minPaymentDelay }, waitUntilReady: func() { signer.waitForSlot(t.Context()) },
			process: func(inputs []int) ([]int, error) {
				_, err := signer.signMessage(t.Context(), nil)
				return inputs, err
			},
		}
		var group sync.WaitGroup
		for index := range paymentCount {
			group.Go(func() {
				startTime := time.Now()
				if _, err := b.submitInput(t.Context(), index); err != nil || time.Since(startTime) > time.Second {
					t.Errorf("payment %d took %v with the error %v, expected at most 1s", index, time.Since(startTime), err)
				}
			})
			time.Sleep(paymentInterval)
		}
		group.Wait()
	})
}

func TestReadinessFollowsAnIdleToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isRemoved, isSilent atomic.Bool
		resumed := make(chan struct{})
		signer := newTestSigner(func([]byte) error {
			if isSilent.Load() {
				<-resumed
			} else if isRemoved.Load() {
				return errors.New("the token is removed")
			}
			return nil
		})
		go signer.probeToken(t.Context())
		requireAvailability := func(delay time.Duration, expected bool) {
			t.Helper()
			if time.Sleep(delay); signer.isAvailable() != expected {
				t.Errorf("isAvailable is %v after %v, expected %v", !expected, delay, expected)
			}
		}
		requireAvailability(time.Minute, true)
		isRemoved.Store(true)
		requireAvailability(idleProbeInterval+2*time.Second, false)
		isRemoved.Store(false)
		requireAvailability(2*failedProbeInterval, true)
		isSilent.Store(true)
		requireAvailability(idleProbeInterval+overdueDelay+2*time.Second, false)
		startTime := time.Now()
		if _, err := signer.signMessage(t.Context(), nil); err == nil || time.Since(startTime) > 0 {
			t.Errorf("an overdue token gives the error %v after %v, expected one at once", err, time.Since(startTime))
		}
		close(resumed)
		requireAvailability(time.Second, true)
	})
}

func TestSilentTokenBlocksNoRouteBeyondItsTimeout(t *testing.T) {
	n := startNetwork(t)
	other, payer := n.startGateway(1), n.startGateway(0)
	payer.postPayment(`{"id": "paid", "to": "member1", "amount": "1"}`).requireStatus(types.StatusSettled)
	payer.postPayment(`{"id": "hold", "to": "member1", "amount": "1", "hold": "1h"}`).requireStatus(types.StatusReserved)
	other.postPayment(`{"id": "own", "to": "member0", "amount": "1"}`).requireStatus(types.StatusSettled)
	hub := n.launchGateway(1, func(config *Config) {
		config.Timeout, config.Key = time.Second, controlledSigner{config.Key, func([]byte) error {
			<-t.Context().Done()
			return context.Canceled
		}}
	})
	hub.httpClient.Timeout = 2 * time.Minute
	message := formatCreditTransfer("m", newNumberedPayment(1, "1", "member0/0"), newNumberedPayment(2, "1", "member0/0"))
	var group sync.WaitGroup
	for _, request := range [][2]string{
		{"", `{"id": "a", "to": "member0", "amount": "1"}`}, {"", `{"id": "b", "to": "member0", "amount": "1", "details": {"Cdtr/Nm": "Ann"}}`},
		{"", strings.ReplaceAll(message, "member0/1", "member1/1")},
		{"/member0/hold/accept", ""}, {"/member0/paid/return", ""}, {"/member1/own/recall", `{"reason": "DUPL"}`},
	} {
		group.Go(func() {
			response := hub.sendRequest(http.MethodPost, "/v1/payments"+request[0], request[1])
			if response.status != http.StatusAccepted && response.status != http.StatusServiceUnavailable {
				t.Errorf("%s has the HTTP status %d, expected 202 or 503: %.300s", request, response.status, response.body)
			}
		})
	}
	group.Wait()
	hub.stopGateway()
}

func TestTransactionsAreSplitForATokenWithALimit(t *testing.T) {
	const maxMessageBytes, paymentCount = 2 << 10, 20
	n := startNetwork(t)
	hub := n.startGateway(0, func(config *Config) {
		config.Key = controlledSigner{config.Key, func(message []byte) error {
			if len(message) > maxMessageBytes {
				return pkcs11.ErrMessageTooLong
			}
			return nil
		}}
	})
	var payments []testPayment
	responses := make([]testResponse, paymentCount)
	var group sync.WaitGroup
	for index := range responses {
		payments = append(payments, newNumberedPayment(paymentCount+index, "1", "member1/0"))
		group.Go(func() {
			responses[index] = hub.postPayment(formatCreditTransfer(fmt.Sprint("m", index), newNumberedPayment(index, "1", "member1/0")))
		})
	}
	group.Wait()
	for _, response := range responses {
		response.requireCodes(http.StatusOK, "ACSC")
	}
	hub.postPayment(formatCreditTransfer("large", payments...)).requireCodes(http.StatusOK, strings.TrimSpace(strings.Repeat("ACSC ", paymentCount)))
	hub.requireBalance("member0/1", "99999960.00", "0.00")
}
