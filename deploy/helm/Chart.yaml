apiVersion: v2
name: modelpool
description: A shared model-serving pool
type: application
version: 0.5.0
appVersion: 0.5.0
# The gateways' preStop hook uses the sleep action.
kubeVersion: ">=1.30.0-0"
