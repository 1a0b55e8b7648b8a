/** What the tests of all connectors share. */
package dev.bobbin.testkit;
