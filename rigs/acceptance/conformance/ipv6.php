<?php

// For PhpClientTest. With FILE it writes a certificate there, and answers one enqueue by TLS on [::1].
// With FILE SERVER it enqueues there.

declare(strict_types=1);

require __DIR__ . '/php-vendor/autoload.php';

$file = $argv[1];
if (isset($argv[2])) {
    (new Tidewater\Client($argv[2], caFile: $file))->enqueue(new Tidewater\Job('t'));
    exit;
}
$key = openssl_pkey_new();
openssl_x509_export(openssl_csr_sign(openssl_csr_new(['commonName' => '::1'], $key), null, $key, 1), $certificate);
openssl_pkey_export($key, $secret);
file_put_contents($file, $certificate . $secret);
$listener = stream_socket_server('tls://[::1]:0', context: stream_context_create(['ssl' => ['local_cert' => $file]]));
echo 'listening ', stream_socket_get_name($listener, false), "\n";
$caller = stream_socket_accept($listener);
$reply = '{"results":[{"id":"a","status":"saved"}]}';
fwrite($caller, "HTTP/1.1 200 OK\r\nContent-Length: " . strlen($reply) . "\r\n\r\n$reply");
stream_get_contents($caller);
