apiVersion: v2
name: tallydb
description: A secure TallyDB cluster, with one node in each zone
version: 1.0.0
# A pod's id is its label apps.kubernetes.io/pod-index, which counts from the StatefulSet's ordinals.start.
kubeVersion: ">= 1.28.0-0"
