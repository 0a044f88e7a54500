package tidewater

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"sync/atomic"
)

// An authorityFile has the authorities that a client trusts, and may change while it runs.
type authorityFile struct {
	path     string
	base     *tls.Config
	lastGood atomic.Pointer[x509.CertPool]
}

func newAuthorityFile(path string, base *tls.Config) (*authorityFile, *Error) {
	if base == nil {
		base = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	file := &authorityFile{path: path, base: base.Clone()}
	if file.pool() == nil {
		return nil, invalid("CAFile %s cannot be read, or holds no certificate", path)
	}
	return file, nil
}

// pool reads the file. That may be half written, and then the last good one stands.
func (f *authorityFile) pool() *x509.CertPool {
	pool := x509.NewCertPool()
	if pem, err := os.ReadFile(f.path); err == nil && pool.AppendCertsFromPEM(pem) {
		f.lastGood.Store(pool)
	}
	return f.lastGood.Load()
}

func (f *authorityFile) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: replyTimeMax}, Config: f.base.Clone()}
	dialer.Config.RootCAs = f.pool()
	return dialer.DialContext(ctx, network, address)
}
