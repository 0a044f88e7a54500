AllCops:
  TargetRubyVersion: 3.1
  # The same rules, whichever release of RuboCop a machine has.
  NewCops: disable
  SuggestExtensions: false

Metrics:
  Enabled: false
