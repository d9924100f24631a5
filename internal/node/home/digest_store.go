package home

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"marlowe.example/marrow/apitypes"
)

// urlParameters are the query parameters of a PostgreSQL URL that hold no secret.
var urlParameters = []string{"host", "port", "search_path", "sslmode", "sslrootcert", "sslcert", "sslkey"}

// No error about digest_store quotes it, because an invalid value can have a password at any position.
var (
	errDigestStoreForm = errors.New("digest_store is neither tmpfs, a directory outside the home, " +
		"nor postgres://USER@HOST[:PORT]/DATABASE")
	errDigestStorePassword = errors.New("digest_store has a password: put that into digest_store_password_file")
)

// GetDigestStoreKind returns the kind of store that c selects.
func (c *Config) GetDigestStoreKind() apitypes.DigestStoreKind {
	switch {
	case c.DigestStore == "" || c.DigestStore == string(apitypes.DigestStoreTmpfs):
		return apitypes.DigestStoreTmpfs
	case strings.Contains(c.DigestStore, "://"):
		return apitypes.DigestStorePostgreSQL
	}
	return apitypes.DigestStoreDirectory
}

func (c *Config) validateDigestStore() error {
	switch kind := c.GetDigestStoreKind(); {
	case kind == apitypes.DigestStorePostgreSQL:
		_, err := parsePostgreSQLURL(c.DigestStore)
		return err
	case kind == apitypes.DigestStoreDirectory && filepath.IsLocal(c.DigestStore):
		return errDigestStoreForm
	case c.DigestStorePasswordFile != "":
		return errors.New("digest_store_password_file is set, but digest_store is not a URL")
	}
	return nil
}

func parsePostgreSQLURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "postgres" && parsed.Scheme != "postgresql") {
		return nil, errDigestStoreForm
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	// An unescaped "/", "?" or "#" in a password moves the "@" to a later part.
	if _, hasPassword := parsed.User.Password(); hasPassword || query.Has("password") ||
		strings.Contains(parsed.Path+parsed.RawQuery+parsed.Fragment, "@") {
		return nil, errDigestStorePassword
	}
	if err != nil || len(parsed.Path) < 2 || parsed.Fragment != "" || (parsed.Hostname() == "") != query.Has("host") {
		return nil, errDigestStoreForm
	}
	for name := range query {
		if !slices.Contains(urlParameters, name) {
			return nil, fmt.Errorf("digest_store has a parameter other than %s", strings.Join(urlParameters, ", "))
		}
	}
	return parsed, nil
}

// BuildDigestStoreURL returns the configured URL with the node's defaults. A server on another
// machine must prove its name, because an impostor could report an earlier digest.
func (h *Home) BuildDigestStoreURL() (string, error) {
	parsed, err := parsePostgreSQLURL(h.Config.DigestStore)
	if err != nil {
		return "", err
	}
	query := parsed.Query()
	host := cmp.Or(parsed.Hostname(), query.Get("host"))
	if !query.Has("sslmode") && !apitypes.IsLoopbackHost(host) && !filepath.IsAbs(host) {
		query.Set("sslmode", "verify-full")
	}
	for _, name := range []string{"sslrootcert", "sslcert", "sslkey"} {
		if path := query.Get(name); path != "" && path != "system" {
			query.Set(name, h.ResolvePath(path))
		}
	}
	// PostgreSQL's URLs do not decode "+" as a space.
	parsed.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
	return parsed.String(), nil
}

// ReadDigestStorePassword returns "" if no file is configured.
func (h *Home) ReadDigestStorePassword() (string, error) {
	if h.Config.DigestStorePasswordFile == "" {
		return "", nil
	}
	path := h.ResolvePath(h.Config.DigestStorePasswordFile)
	password, err := ParseFile(
		path,
		func(data []byte) (string, error) { return strings.TrimRight(string(data), "\r\n"), nil },
	)
	if err = cmp.Or(err, checkPrivate(path)); err != nil {
		return "", fmt.Errorf("digest_store_password_file: %w", err)
	}
	return password, nil
}

// LocateDigestDirectory returns the configured directory. It refuses one that a backup of the home would contain.
func (h *Home) LocateDigestDirectory() (string, error) {
	directory := h.ResolvePath(h.Config.DigestStore)
	if IsInside(directory, h.Directory) {
		return "", fmt.Errorf("digest_store %s is inside the home, so a restore would roll it back", directory)
	}
	return directory, nil
}
