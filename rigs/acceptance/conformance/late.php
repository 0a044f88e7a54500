<?php

// For PhpClientTest: a call that ends as unknown, and then a later job of its order key. It takes SERVER QUEUE.

declare(strict_types=1);

use Tidewater\Client;
use Tidewater\Job;
use Tidewater\Unknown;

require __DIR__ . '/php-vendor/autoload.php';

[, $server, $queue] = $argv;
$client = new Client($server, timeout: 3);
try {
    $client->enqueue(new Job('t', 'earlier', queue: $queue, orderKey: 'k'));
} catch (Unknown) {
    $client->enqueue(new Job('t', 'later', queue: $queue, orderKey: 'k'));
}
