// Package outages has only tests. They fail and repair each outside dependency of a node and of a gateway.
package outages
