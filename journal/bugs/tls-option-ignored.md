# Clients with TLS settings sent their token in clear

Found by an independent, model-run test of the clients. With `ca` or `tls` and an address of `host:port`, both clients spoke plain HTTP, nine times in 2 s.

An address with no scheme always got `http://`. With TLS settings it now gets `https://`, and any other scheme is refused when the client is made. The Java client has no schemes, and was right.
`HttpProducersTest.aClientWithTlsSettingsSendsNothingInClear` shows it.
