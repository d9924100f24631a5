// Package gatewaybench measures a gateway process under an open-loop load. docs/gateway.md has its command.
package gatewaybench
