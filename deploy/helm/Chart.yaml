apiVersion: v2
name: tidewater
description: A queue for background jobs
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.32.0-0"
