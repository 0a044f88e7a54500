<?php

// Enqueues a job with every option, and some that cannot be sent, for PhpClientTest.

declare(strict_types=1);

use Tidewater\Client;
use Tidewater\Job;
use Tidewater\NotDone;
use Tidewater\Priority;

require __DIR__ . '/php-vendor/autoload.php';

[, $servers, $queue] = $argv;
$client = new Client([$servers]);
$job = new Job(
    't',
    'é',
    id: 'a',
    queue: $queue,
    delay: 0.5,
    dueAt: new DateTimeImmutable('@' . (time() + 3600) . '.123'),
    expiresIn: 60,
    priority: Priority::High,
    tenant: 'ann',
    orderKey: 'k',
    headers: ['0' => 'v'],
);
$client->enqueue($job);
echo 'due ', $job->dueAt->format('Uv'), "\n";
foreach ([new Job("\xff"), new Job('t', delay: NAN), new Job('t', str_repeat('x', 17 << 20))] as $bad) {
    try {
        $client->enqueue($bad);
    } catch (NotDone $error) {
        echo "refused $error->reason\n";
    }
}
