<?php

// The PHP client's part in HttpMishapsTest, which describes the cases.

declare(strict_types=1);

use Tidewater\Client;
use Tidewater\Job;
use Tidewater\Unknown;

require __DIR__ . '/php-vendor/autoload.php';

[, $mishap, $servers, $queue] = $argv;
if ($mishap === 'burst') {
    $jobs = array_map(fn () => new Job('t', str_repeat('x', 1000), queue: $queue, delay: 3600), range(1, 2000));
    echo 'result ', count((new Client($servers, timeout: 60))->enqueueAll($jobs)), "\n";
} else {
    $client = new Client($servers, timeout: 0.5);
    foreach (['a', 'b'] as $id) {
        try {
            $client->enqueue(new Job('t', id: $id, queue: $queue));
        } catch (Unknown) {
            echo "result Unknown\n";
        }
    }
}
