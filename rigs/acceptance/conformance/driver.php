<?php

// The PHP client's part in the conformance tests. Conformance.java describes the commands.
// Each twenty jobs get a client of their own, as in a web request.

declare(strict_types=1);

use Tidewater\Client;
use Tidewater\Job;
use Tidewater\NotAllSaved;
use Tidewater\Receipt;

require __DIR__ . '/php-vendor/autoload.php';

[, , $servers, $queue, $count, $pauseMillis] = $argv;
foreach (array_chunk(range(0, $count - 1), 20) as $numbers) {
    $client = new Client($servers, getenv('TIDEWATER_TOKEN') ?: null, getenv('TIDEWATER_TLS_CA') ?: null, timeout: 60);
    $jobs = array_map(fn (int $i) => new Job($i === 1 ? '' : 't', "\xff" . chr($i % 256), queue: $queue), $numbers);
    try {
        $results = $client->enqueueAll($jobs);
    } catch (NotAllSaved $error) {
        $results = $error->results;
    }
    foreach (array_combine($numbers, $results) as $i => $result) {
        $kind = (new ReflectionClass($result))->getShortName();
        echo $result instanceof Receipt ? "saved $result->id $i\n" : "$kind $result->reason $i\n";
    }
    usleep(1000 * (int) $pauseMillis);
}
