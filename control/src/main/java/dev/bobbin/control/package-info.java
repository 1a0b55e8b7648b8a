/** The messages between workers and coordinators. A coordinator uses no other part of this module. */
package dev.bobbin.control;
