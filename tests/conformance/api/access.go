package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
)

// An access is how to reach one cluster.
type access struct {
	tls   *tls.Config // nil unless it is secure
	admin string
	named atomic.Value // the id of the history that requests name, if they do
	http  *http.Client // never sends a POST twice, so one call is one attempt
	grpc  sync.Map     // connections, by address

	mu        sync.Mutex
	exchanges map[[3]string]*exchange // by address, token and history
}

var accesses sync.Map // by address

// Introduce says how to reach a cluster's ports: in the clear, or given an authority, over TLS.
func Introduce(addresses []string, caFile, admin string) error {
	a := &access{admin: admin, exchanges: map[[3]string]*exchange{}}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return err
		}
		a.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
		a.tls.RootCAs.AppendCertsFromPEM(pem)
	}
	a.http = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, TLSClientConfig: a.tls}}
	for _, address := range addresses {
		accesses.Store(address, a)
	}
	return nil
}

func accessTo(address string) *access {
	a, _ := accesses.Load(address)
	return a.(*access)
}

func (a *access) scheme() string {
	if a.tls != nil {
		return "https://"
	}
	return "http://"
}

// HistoryHeader has the id of a history. Every reply names its own, and a request may name the one that it is meant for.
const HistoryHeader = "tallydb-history"

// SQLHistoryChanged is the SQLSTATE of `history_changed`.
const SQLHistoryChanged = "72000"

// NameHistory has every later request to the node's cluster name a history, or with "", none.
func (n Node) NameHistory(id string) { accessTo(string(n)).named.Store(id) }

func (a *access) history() string {
	id, _ := a.named.Load().(string)
	return id
}

// Admin is the token that requests show unless told otherwise.
func (n Node) Admin() string { return accessTo(string(n)).admin }

// A Session is a connection to a node's Postgres port.
type Session struct{ conn *pgconn.PgConn }

func OpenSession(address, token string) (Session, error) {
	config, err := pgconn.ParseConfig(fmt.Sprintf("postgresql://auditor@%s/tallydb?sslmode=disable", address))
	if err != nil {
		return Session{}, err
	}
	config.TLSConfig, config.Password = accessTo(address).tls, token
	ctx, cancel := context.WithTimeout(context.Background(), LongDeadline)
	defer cancel()
	conn, err := pgconn.ConnectConfig(ctx, config)
	session := Session{conn}
	if id := accessTo(address).history(); err == nil && id != "" {
		if _, err = session.Query(fmt.Sprintf("SET tallydb.history = '%s'", id)); err != nil {
			session.Close()
		}
	}
	return session, err
}

// Query returns the rows of one statement as text, with "" for null.
func (s Session) Query(sql string) (rows [][]string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), LongDeadline)
	defer cancel()
	results, err := s.conn.Exec(ctx, sql).ReadAll()
	for _, result := range results {
		for _, raw := range result.Rows {
			row := make([]string, len(raw))
			for i, value := range raw {
				row[i] = string(value)
			}
			rows = append(rows, row)
		}
	}
	return rows, err
}

func (s Session) Close() { s.conn.Conn().Close() }
