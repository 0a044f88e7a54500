<?php

// php load.php HTTP_SERVERS JOBS PAYLOAD_BYTES, in a folder where Composer has installed the client.
//
// Times the PHP client as it enqueues jobs in batches, and then a hundredth as many in each way of sending one.
// The first of the two rounds warms up.

declare(strict_types=1);

use Tidewater\Client;
use Tidewater\Job;

require getcwd() . '/vendor/autoload.php';

[, $servers, $jobs, $bytes] = $argv;
$payload = substr(base64_encode(random_bytes((int) $bytes)), 0, (int) $bytes);
$connect = fn () => new Client($servers, getenv('TIDEWATER_TOKEN') ?: null, getenv('TIDEWATER_TLS_CA') ?: null);
$kept = $connect();
$ways = [
    '1,000 a call' => [1000, $jobs / 1000, fn () => $kept],
    'one a call' => [1, $jobs / 100, fn () => $kept],
    'one a client' => [1, $jobs / 100, $connect],
];
foreach (['warm', 'timed'] as $round) {
    foreach ($ways as $way => [$size, $calls, $client]) {
        $start = hrtime(true);
        for ($call = 0; $call < $calls; $call++) {
            $client()->enqueueAll(array_map(fn () => new Job('load', $payload, queue: 'load'), range(1, $size)));
        }
        printf("%s, %s: %.0f jobs/s\n", $round, $way, $size * $call / (hrtime(true) - $start) * 1e9);
    }
}
