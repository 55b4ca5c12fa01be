apiVersion: v2
name: fencepost
description: A transactional, versioned page store on S3
type: application
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.27.0-0"
