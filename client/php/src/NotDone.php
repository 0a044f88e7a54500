<?php

declare(strict_types=1);

namespace Tidewater;

/** The job is not saved. */
final class NotDone extends Failure
{
}
