// Package gatewaybench measures a gateway process under an open-loop load. docs/gateway-operations.md has its command.
package gatewaybench
