<?php

// The PHP client's part in HttpProducersTest, which describes the commands.
// Lines that arrive together are enqueued in one call. The client is long-lived, except in the mode "request".

declare(strict_types=1);

use Tidewater\Client;
use Tidewater\Job;
use Tidewater\NotAllSaved;
use Tidewater\NotDone;
use Tidewater\Receipt;

require __DIR__ . '/php-vendor/autoload.php';

[, $servers, $queue, $timeoutMillis, $mode] = $argv;
try {
    $caFile = $mode === 'tls' ? openssl_get_cert_locations()['default_cert_file'] : null;
    $client = new Client($servers, 'secret', $caFile, $timeoutMillis / 1000, longLived: $mode !== 'request');
} catch (NotDone $error) {
    exit("result NotDone $error->reason\n");
}

while (($line = fgets(STDIN)) !== false) {
    $lines = [$line];
    while ($mode !== 'fork' && stream_get_meta_data(STDIN)['unread_bytes'] > 0) {
        $lines[] = fgets(STDIN);
    }
    $suffix = $mode === 'fork' && pcntl_fork() === 0 ? '-child' : '';
    $jobs = [];
    foreach ($lines as $line) {
        [$id, $payload, $again] = explode(' ', trim($line)) + [2 => null];
        $jobs[] = new Job('t', $payload, $id === '-' ? null : $id . $suffix, $queue, runAgain: $again !== null);
    }
    try {
        $results = $client->enqueueAll($jobs);
    } catch (NotAllSaved $error) {
        $results = $error->results;
    }
    foreach ($results as $result) {
        $kind = (new ReflectionClass($result))->getShortName();
        $words = $result instanceof Receipt
            ? [$result->isDuplicate ? 'duplicate' : 'saved', $result->id]
            : [$kind, $mode === 'explain' ? $result->getMessage() : $result->jobId];
        echo 'result ' . implode(' ', $words) . "\n";
    }
    if ($suffix) {
        break;
    }
}
