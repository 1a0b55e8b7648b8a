{{- $name := printf "%s-warehouses" .Release.Name }}
{{- with $catalogs := include "bobbin.warehouses" . | fromYamlArray }}
# The job adds a key for each catalog, which upgrades keep.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [""], resources: [configmaps], resourceNames: [{{ $name }}], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote $.Release.Namespace }}}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-{{ $.Release.Revision }}
spec:
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $name }}
      nodeSelector: {{ toJson $.Values.coordinator.nodeSelector }}
      tolerations: {{ toJson $.Values.coordinator.tolerations }}
      containers:
        - name: create-warehouses
          {{- include "bobbin.container" $ | nindent 10 }}
          command: [bash, /etc/bobbin/config/create-warehouses.sh, namespaces/{{ $.Release.Namespace }}/configmaps/{{ $name }}]
          args: {{ toJson $catalogs }}
          env: {{ append $.Values.env (dict "name" "VOLUME_MOUNTS" "value" (toJson $.Values.volumeMounts)) | toJson }}
          resources:
            requests: {cpu: 100m}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: api, mountPath: /etc/bobbin/api}
            {{- include "bobbin.volumeMounts" $ | nindent 12 }}
      {{- include "bobbin.pod" $ | nindent 6 }}
        - name: warehouse-ids
          configMap:
            name: {{ $name }}
            optional: true
            items:
              {{- range $catalogs }}
              - {key: {{ . }}.properties, path: {{ . }}.properties}
              {{- end }}
{{- end }}
