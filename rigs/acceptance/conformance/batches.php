<?php

// The PHP client's part in ConformanceBatchesTest, which describes the commands. It only produces.

declare(strict_types=1);

use Tidewater\Client;
use Tidewater\Job;
use Tidewater\NotDone;

require __DIR__ . '/php-vendor/autoload.php';

[, , $servers, $queue, $count] = $argv;
$client = new Client($servers);
$client->enqueue(new Job('edit', id: 'edit', queue: $queue, runAgain: true, delay: 7200, maxDelay: 60));
$batch = $client->batch(new Job('final', id: 'outer', queue: $queue, afterFinished: true, partsTimeout: 600));
for ($i = 0; $i < $count; $i++) {
    $batch->add(new Job('part', "$i", queue: $queue));
}
$inner = $batch->addBatch(new Job('final', queue: $queue, parts: 1));
$inner->add(new Job('part', '0', queue: $queue));
$inner->finish();
$batch->finish();
$broken = $client->batch(new Job('final', id: 'broken', queue: $queue));
$broken->add(new Job('*', queue: $queue));
try {
    $broken->finish();
} catch (NotDone $error) {
    echo "refused $error->reason\n";
}
$holed = $client->batch(new Job('final', id: 'holed', queue: $queue));
try {
    $holed->addBatch(new Job('*', queue: $queue));
} catch (NotDone) {
    try {
        $holed->finish();
    } catch (NotDone $error) {
        echo "refused $error->reason\n";
    }
}
