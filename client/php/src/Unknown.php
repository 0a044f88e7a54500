<?php

declare(strict_types=1);

namespace Tidewater;

/** The job may be saved. Enqueue the same Job again, or another with its ID. */
final class Unknown extends Failure
{
}
